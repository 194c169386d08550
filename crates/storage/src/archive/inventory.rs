//! Finds missing objects by listing the log's prefix, long before the scrubber would read them.

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;

use super::{Archive, ArchiveError, Branch, FileSet, PendingRequest};
use crate::file_id::{FileId, get_file_pages};
use crate::index::TableId;

/// Two bits per file, for its bytes and its tags, because an archive has millions of files.
#[derive(Default)]
struct ObjectBitmap(HashMap<WordKey, u64>);

/// A file's series, its length in pages, and the index of the word.
type WordKey = (Option<TableId>, u64, u64);

impl ObjectBitmap {
    /// Also returns the offset of the two bits in their word.
    fn locate_bits(file: FileId) -> (WordKey, u64) {
        let (table_id, page_count, index) = match file {
            FileId::Segment(index) => (None, 0, index.into()),
            FileId::Snapshot(index) => (None, 1, index.into()),
            FileId::Table { id, first_page } => {
                let page_count = get_file_pages(first_page).end - first_page;
                (Some(id), page_count, first_page / page_count)
            }
        };
        ((table_id, page_count, index / 32), 2 * (index % 32))
    }

    fn insert_object(&mut self, file: FileId, is_tags: bool) {
        let (key, offset) = Self::locate_bits(file);
        *self.0.entry(key).or_default() |= 1 << (offset + u64::from(is_tags));
    }

    fn has_both_objects(&self, file: FileId) -> bool {
        let (key, offset) = Self::locate_bits(file);
        self.0.get(&key).is_some_and(|word| (word >> offset) & 3 == 3)
    }
}

impl Archive {
    /// Queues each file of which an object is missing. The result has those that a complete copy needs.
    pub fn start_listing(self: &Arc<Self>) -> PendingRequest<FileSet> {
        let archive = self.clone();
        self.bucket.spawn_request(async move { archive.queue_missing_files().await })
    }

    async fn queue_missing_files(&self) -> Result<FileSet, ArchiveError> {
        let files = self.get_files();
        let listed = self.list_objects(&files).await?;
        let unlisted = files.filter_files(|file| !listed.has_both_objects(*file));
        let (mut missing, mut result) = (FileSet::default(), Ok(()));
        for file in unlisted.iter_files() {
            // A listing may lag, and every object of an unmounted directory is missing.
            let Err(error) = self.fetch_chunks(file, 0..1).await else { continue };
            self.check_owner_or_segment().await?;
            self.report_read_error(file, 0, &error);
            match file {
                FileId::Snapshot(_) => {}
                _ if error.fault.is_damage() => missing.insert(file, Branch::ROOT),
                _ => result = Err(error),
            }
        }
        result.map(|()| missing)
    }

    async fn list_objects(&self, files: &FileSet) -> Result<ObjectBitmap, ArchiveError> {
        let (bucket, mut listed) = (&self.bucket, ObjectBitmap::default());
        let mut objects = bucket.get_store()?.list(Some(&bucket.get_path(&self.copy_name)));
        while let Some(object) = bucket.run_request(&self.copy_name, objects.try_next()).await? {
            let path = object.location.as_ref();
            let (is_tags, mut names) =
                (path.ends_with(".tags"), path.trim_end_matches(".tags").rsplit('/'));
            if let Some((name, directory)) = names.next().zip(names.next())
                && let Some(file) = FileId::parse(directory, name)
                && let Some(branch) = files.find_branch(file)
                && path.ends_with(&self.get_object_names(file, branch)[usize::from(is_tags)])
            {
                listed.insert_object(file, is_tags);
            }
        }
        Ok(listed)
    }
}
