//! Counts the independent copies among nodes that may share an archive (J5).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// Identifies the storage of an archive. The default is an unidentified archive, which may be any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveId {
    /// The digest of the random ID that `nuvale archive init` has written at the URL.
    pub instance_id: Option<Digest>,
    /// The digests of the endpoint with the bucket's name, and of the whole URL. `None` for a directory.
    pub bucket_and_url: Option<(Digest, Digest)>,
}

impl ArchiveId {
    /// Whether the loss of one bucket or directory may destroy both. Different instance IDs at one URL
    /// are on separate servers with equal names, whereas different URLs may be prefixes of one bucket.
    pub fn may_share_storage(&self, other: &Self) -> bool {
        let instance_ids = self.instance_id.zip(other.instance_id);
        let locations = self.bucket_and_url.zip(other.bucket_and_url);
        instance_ids.is_none_or(|(left, right)| left == right)
            || locations.is_some_and(|(left, right)| left.0 == right.0 && left.1 != right.1)
    }
}

/// Each item is a node's archive, or `None` if all its data is on its own disk. No two of the counted
/// archives may share storage.
pub fn count_independent_copies(archive_ids: impl IntoIterator<Item = Option<ArchiveId>>) -> usize {
    let mut archive_ids = Vec::from_iter(archive_ids);
    // An unidentified archive would otherwise exclude all later ones.
    archive_ids.sort_by_key(|id| id.is_some_and(|id| id.instance_id.is_none()));
    let mut counted = Vec::new();
    for id in archive_ids.iter().flatten() {
        if !counted.iter().any(|other| id.may_share_storage(other)) {
            counted.push(*id);
        }
    }
    counted.len() + archive_ids.iter().filter(|id| id.is_none()).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An instance of 0 is unidentified, and a bucket of 0 is a directory.
    fn count_archives(archives: &[(u8, u8, u8)]) -> usize {
        let find_digest = |byte| (byte > 0).then_some(Digest([byte; 32]));
        count_independent_copies(archives.iter().map(|&(instance, bucket, url)| {
            let bucket_and_url = find_digest(bucket).zip(find_digest(url));
            Some(ArchiveId { instance_id: find_digest(instance), bucket_and_url })
        }))
    }

    #[test]
    fn one_instance_counts_once_under_any_name() {
        assert_eq!(count_archives(&[(1, 0, 0), (1, 0, 0), (1, 1, 1), (1, 2, 2)]), 1);
        assert_eq!(count_archives(&[(1, 0, 0), (2, 0, 0), (3, 1, 1), (4, 2, 2)]), 4);
    }

    #[test]
    fn equal_bucket_names_count_separately_only_at_one_url() {
        assert_eq!(count_archives(&[(1, 1, 1), (2, 1, 2), (3, 1, 3)]), 1);
        assert_eq!(count_archives(&[(1, 1, 1), (2, 1, 1), (3, 1, 1)]), 3);
        assert_eq!(count_archives(&[(1, 1, 1), (2, 1, 1), (3, 1, 2), (4, 1, 2), (5, 1, 3)]), 2);
    }

    #[test]
    fn an_unidentified_archive_adds_nothing_to_another() {
        assert_eq!(count_archives(&[(0, 0, 0), (0, 0, 0)]), 1);
        assert_eq!(count_archives(&[(0, 0, 0), (1, 0, 0), (2, 0, 0)]), 2);
        assert_eq!(count_independent_copies([Some(ArchiveId::default()), None, None]), 3);
    }
}
