//! Finds the logs in an archive from the names of its objects, for a reader without a manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::bucket::Bucket;
use super::owner::is_ownership_object;
use super::{
    Archive, ArchiveError, ArchiveFault, Branch, COMMAND_RETRY_DURATION, COMMAND_TIMEOUT, FileSet,
    Manifest,
};
use crate::file_id::{FileId, LOG_DIRECTORY};
use crate::layout::LogPart;

impl Archive {
    /// Each branch of the log whose prefix is `url`, or else of each log directly below `url`. Reads
    /// are unchecked.
    pub fn discover_copies(url: &str) -> Result<Vec<Arc<Self>>, ArchiveError> {
        let bucket = Bucket::new(url, COMMAND_TIMEOUT, None)?;
        let build_error = |detail| bucket.build_error(ArchiveFault::Misconfigured, "", detail);
        if Self::strip_branch_name(url).is_some() {
            return Err(build_error(
                "a branch lacks the earlier segments: pass the prefix above it",
            ));
        }
        let mut copy_names = list_children(&bucket, String::new())?;
        if copy_names.iter().any(|name| name == LOG_DIRECTORY) {
            copy_names = vec![String::new()];
        }
        copy_names.retain(|name| !is_ownership_object(name));
        copy_names.sort();
        let mut copies = Vec::new();
        for copy_name in copy_names {
            let branches = match list_branch_segments(&bucket, &copy_name) {
                // Such as `lost+found`.
                Err(error) if !copy_name.is_empty() && parse_node_name(&copy_name).is_none() => {
                    tracing::debug!(%error, "skipping a prefix that no node has written");
                    continue;
                }
                branches => branches?,
            };
            for files in branches {
                copies.push(Arc::new(Self::new(bucket.clone(), copy_name.clone(), files)));
            }
        }
        if copies.is_empty() {
            return Err(build_error("it has no segment"));
        }
        Ok(copies)
    }

    /// If `url` names a branch, the URL of its log's prefix.
    pub fn strip_branch_name(url: &str) -> Option<&str> {
        let (prefix_url, name) = url.trim_end_matches('/').rsplit_once('/')?;
        Branch::parse_name(name).map(|_| prefix_url)
    }

    /// Like [`Archive::open_for_reading`]. Unless the recorded URL has the log's prefix, it uses the first
    /// of `other_urls` that has it. Each of those names an archive, or one prefix in it.
    pub fn open_moved(
        manifest: &Manifest,
        other_urls: &[String],
    ) -> Result<Arc<Self>, ArchiveError> {
        let recorded = Self::open_for_reading(manifest)?;
        let has_prefix = |archive: &Arc<Self>| {
            let owned = archive.clone();
            let request = async move { owned.check_prefix_exists().await };
            archive.bucket.spawn_request(request).wait_for_result().is_ok()
        };
        if other_urls.is_empty() || has_prefix(&recorded) {
            return Ok(recorded);
        }
        for url in other_urls {
            let url = split_prefix_url(url).map_or(url.as_str(), |(parent_url, _)| parent_url);
            let moved = Self::open_for_reading(&Manifest { url: url.into(), ..manifest.clone() });
            if let Some(moved) = moved.ok().filter(has_prefix) {
                return Ok(moved);
            }
        }
        Ok(recorded)
    }

    /// The same copy without its segments from `segment_end` on.
    pub fn truncate_segments(&self, segment_end: u32) -> Arc<Self> {
        let files = self.get_files().filter_files(|file| *file < FileId::Segment(segment_end));
        Arc::new(Self::new(self.bucket.clone(), self.copy_name.clone(), files))
    }

    /// If `url` is the prefix of one part of a node's log, the prefixes of all its parts. Otherwise `url`.
    pub fn list_part_urls(url: &str) -> Result<Vec<String>, ArchiveError> {
        let Some((parent_url, name)) = split_prefix_url(url) else {
            return Ok(vec![url.into()]);
        };
        // A bucket's name has no parent.
        let Ok(parent) = Bucket::new(parent_url, COMMAND_TIMEOUT, None) else {
            return Ok(vec![url.into()]);
        };
        let mut names = match list_children(&parent, String::new()) {
            Err(error) if error.fault == ArchiveFault::Denied => {
                tracing::warn!(%error, "cannot list the other parts of the log");
                BTreeSet::new()
            }
            names => BTreeSet::from_iter(names?),
        };
        names.retain(|other| parse_node_name(other) == parse_node_name(name));
        names.insert(name.into());
        Ok(names.iter().map(|name| format!("{parent_url}/{name}")).collect())
    }
}

/// If `url` ends with the prefix of a log, the archive's URL and that prefix.
fn split_prefix_url(url: &str) -> Option<(&str, &str)> {
    url.trim_end_matches('/').rsplit_once('/').filter(|(_, name)| parse_node_name(name).is_some())
}

/// The name of the node that has written the prefix `copy_name`, which ends with a random `u64`.
fn parse_node_name(copy_name: &str) -> Option<&str> {
    let (_, copy_id) = copy_name.rsplit_once('-')?;
    let is_copy_id = copy_id.len() == 16 && u64::from_str_radix(copy_id, 16).is_ok();
    is_copy_id.then(|| LogPart::split_copy_name(copy_name).0)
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
        let list_indexes = || -> Result<BTreeSet<_>, ArchiveError> {
            let names = list_children(bucket, format!("{copy_name}/{branch}/{LOG_DIRECTORY}"))?;
            Ok(names.iter().filter_map(|name| FileId::parse_segment_name(name)).collect())
        };
        let mut indexes = list_indexes()?;
        let Some(&last_index) = indexes.last() else { continue };
        // A listing can omit an object that is created meanwhile, and yet include a later one.
        if (branch.first_segment..last_index).any(|index| !indexes.contains(&index)) {
            indexes.extend(list_indexes()?.range(..last_index));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_during_uploads_has_no_gap() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(directory.path().join("copy").join(LOG_DIRECTORY)).unwrap();
        let url = format!("file://{}", directory.path().display());
        let bucket = Bucket::new(&url, COMMAND_TIMEOUT, None).unwrap();
        let create_segment = |index| {
            let path = directory.path().join(format!("copy/{}", FileId::Segment(index)));
            std::fs::write(path, "").unwrap();
        };
        create_segment(0);
        std::thread::scope(|scope| {
            let uploads = scope.spawn(|| (1..20_000).for_each(create_segment));
            while !uploads.is_finished() {
                let files = list_branch_segments(&bucket, "copy").unwrap().remove(0);
                let mut indexes = 0..files.get_segment_end();
                assert_eq!(indexes.find(|&index| !files.contains(FileId::Segment(index))), None);
            }
        });
    }
}
