//! Finds missing objects by listing the log's prefix, long before the scrubber would read them.

use std::collections::HashMap;

use futures::TryStreamExt;

use super::write::STOP_POLL_INTERVAL;
use super::{Archive, ArchiveError};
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
    /// Queues each file of which an object is missing. It blocks, outside any async task.
    pub fn queue_missing_files(&self, is_stopped: impl Fn() -> bool) -> Result<(), ArchiveError> {
        let (files, mut listed) = (self.get_files(), ObjectBitmap::default());
        let (bucket, store) = (&self.bucket, self.bucket.get_store()?);
        let search = async {
            let mut objects = store.list(Some(&bucket.get_path(&self.copy_name)));
            while let Some(object) = bucket.run_request(&self.copy_name, objects.try_next()).await?
            {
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
            let unlisted = files.iter_files().filter(|file| !listed.has_both_objects(*file));
            for file in unlisted {
                // A listing may lag, and every object of an unmounted directory is missing.
                if let Err(error) = self.fetch_chunks(file, 0..1).await {
                    self.check_marker_or_segment().await?;
                    self.report_read_error(file, 0, &error);
                }
            }
            Ok(())
        };
        let wait_for_stop = async {
            while !is_stopped() {
                tokio::time::sleep(STOP_POLL_INTERVAL).await;
            }
        };
        bucket.get_runtime()?.block_on(async {
            tokio::select! {
                result = search => result,
                () = wait_for_stop => Ok(()),
            }
        })
    }
}
