//! Finds the logs in an archive from the names of its objects, for a reader without a manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::bucket::Bucket;
use super::identity::LEDGER_ID_OBJECT;
use super::{
    Archive, ArchiveError, ArchiveFault, Branch, COMMAND_RETRY_DURATION, COMMAND_TIMEOUT, FileSet,
};
use crate::file_id::{FileId, LOG_DIRECTORY};

impl Archive {
    /// Each branch of the log whose prefix is `url`, or else of each log directly below `url`. Reads
    /// are unchecked.
    pub fn discover_copies(url: &str) -> Result<Vec<Arc<Self>>, ArchiveError> {
        let bucket = Bucket::new(url, COMMAND_TIMEOUT, None)?;
        let build_error = |detail| bucket.build_error(ArchiveFault::Misconfigured, "", detail);
        if url.trim_end_matches('/').rsplit('/').next().and_then(Branch::parse_name).is_some() {
            return Err(build_error(
                "a branch lacks the earlier segments: pass the prefix above it",
            ));
        }
        let mut copy_names = list_children(&bucket, String::new())?;
        if copy_names.iter().any(|name| name == LOG_DIRECTORY) {
            copy_names = vec![String::new()];
        }
        copy_names.retain(|name| name != LEDGER_ID_OBJECT);
        copy_names.sort();
        let mut copies = Vec::new();
        for copy_name in copy_names {
            for files in list_branch_segments(&bucket, &copy_name)? {
                copies.push(Arc::new(Self::new(bucket.clone(), copy_name.clone(), files, None)));
            }
        }
        if copies.is_empty() {
            return Err(build_error("it has no segment"));
        }
        Ok(copies)
    }
}

/// For each branch with a segment, its own segments and those that it has from its ancestors.
fn list_branch_segments(
    bucket: &Arc<Bucket>,
    copy_name: &str,
) -> Result<Vec<FileSet>, ArchiveError> {
    let names = list_children(bucket, copy_name.into())?;
    let branches = names.iter().filter_map(|name| Branch::parse_name(name));
    let mut files_by_id = BTreeMap::<u32, FileSet>::new();
    for branch in branches.chain([Branch::ROOT]).collect::<BTreeSet<_>>() {
        let names = list_children(bucket, format!("{copy_name}/{branch}/{LOG_DIRECTORY}"))?;
        let indexes: BTreeSet<_> =
            names.iter().filter_map(|name| FileId::parse_segment_name(name)).collect();
        if indexes.is_empty() {
            continue;
        }
        let is_inherited = |file: &FileId| *file < FileId::Segment(branch.first_segment);
        let parent = files_by_id.get(&branch.parent_id);
        let mut files = parent.map(|files| files.filter_files(is_inherited)).unwrap_or_default();
        indexes.into_iter().for_each(|index| files.insert(FileId::Segment(index), branch));
        files_by_id.insert(branch.id, files);
    }
    Ok(files_by_id.into_values().collect())
}

fn list_children(bucket: &Arc<Bucket>, name: String) -> Result<Vec<String>, ArchiveError> {
    let owned = bucket.clone();
    // The first request shows a wrong endpoint at once.
    let retry_duration = if name.is_empty() { Duration::ZERO } else { COMMAND_RETRY_DURATION };
    let request = async move { owned.list_children(&name, retry_duration).await };
    bucket.spawn_request(request).wait_for_result()
}
