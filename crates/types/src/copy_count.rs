//! Counts the independent copies among nodes that may share an archive (J5).

use std::collections::{BTreeMap, BTreeSet};

use crate::Digest;

/// Each item has a node's archive ID, which is absent if all data is on its own disk, and the digests of
/// its S3 URL and of the instance ID there. Nodes with one archive ID count once, unless they have read
/// different instance IDs at one URL. All directories have the URL digest zero. Those with one instance ID
/// count once too, because the archive ID of a directory changes with its lowest prefix.
pub fn count_independent_copies(
    storages: impl IntoIterator<Item = (Option<Digest>, Option<(Digest, Digest)>)>,
) -> usize {
    let mut instance_ids = BTreeMap::<_, BTreeSet<_>>::new();
    let (mut disk_count, mut server_counts) = (0, BTreeMap::new());
    for (archive_id, archive_instance_id) in storages {
        let Some(archive_id) = archive_id else {
            disk_count += 1;
            continue;
        };
        let server_count = server_counts.entry(archive_id).or_insert(1);
        if let Some((url_digest, instance_id)) = archive_instance_id {
            let ids = instance_ids.entry((archive_id, url_digest)).or_default();
            ids.insert(instance_id);
            *server_count = ids.len().max(*server_count);
        }
    }
    let mut directory_ids = BTreeSet::new();
    for ((archive_id, url_digest), ids) in instance_ids {
        if url_digest == Digest::ZERO {
            server_counts.entry(archive_id).and_modify(|count| *count -= ids.len());
            directory_ids.extend(ids);
        }
    }
    disk_count + directory_ids.len() + server_counts.values().sum::<usize>()
}
