//! The ID that is equal on all nodes that archive to one bucket or directory.

use std::sync::Arc;

use nuvale_types::Digest;

use super::discovery::parse_node_name;
use super::{Archive, ArchiveError, ArchiveFault, ArchiveWriter, Bucket};
use crate::file;

impl Archive {
    pub fn compute_store_id(&self) -> Result<Digest, ArchiveError> {
        self.bucket.spawn_request(fetch_store_id(self.bucket.clone())).wait_for_result()
    }
}

impl ArchiveWriter {
    /// Updates [`super::ArchiveStatus::archive_id`], whose readers must not block.
    pub fn refresh_archive_id(&self) -> Result<(), ArchiveError> {
        if self.archive.get_files().get_segment_end() > 0 {
            let archive_id = self.run_request(fetch_store_id(self.archive.bucket.clone()))?;
            self.archive.status.lock().archive_id = Some(archive_id);
        }
        Ok(())
    }
}

/// One path names different directories on different machines, and different paths may name
/// one. A directory is therefore identified by the name of its first copy, which is random.
async fn fetch_store_id(bucket: Arc<Bucket>) -> Result<Digest, ArchiveError> {
    let Some(directory) = bucket.find_directory() else {
        return Ok(Digest::hash_parts(&[bucket.describe_s3_bucket().as_bytes()]));
    };
    // A hung file system blocks the listing's thread indefinitely.
    let listing = tokio::task::spawn_blocking(move || Ok(file::list_directory(&directory)?));
    let to_error = |source| object_store::Error::Generic { store: "file", source };
    let paths = bucket.run_request("", async { listing.await?.map_err(to_error) }).await?;
    let names = paths.iter().filter_map(|path| path.file_name()?.to_str());
    let first_name = names.filter(|name| parse_node_name(name).is_some()).min();
    let build_error = || bucket.build_error(ArchiveFault::Foreign, "", "it has no copy");
    Ok(Digest::hash_parts(&[first_name.ok_or_else(build_error)?.as_bytes()]))
}
