//! The names of the files that hold history. A name is the same in both tiers.

use std::fmt;
use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::index::TableId;
use crate::layout::LogPart;
use crate::{StorageError, file};

pub(crate) const LOG_DIRECTORY: &str = "log";
pub(crate) const INDEX_DIRECTORY: &str = "index";

/// A table's files double in length between these two, so that a short table has complete files.
const MIN_TABLE_FILE_PAGES: u64 = 64;
const MAX_TABLE_FILE_PAGES: u64 = 4096;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub(crate) enum FileId {
    Segment(u32),
    Table {
        id: TableId,
        first_page: u64,
    },
    /// An earlier snapshot, which exists only in the archive.
    Snapshot(u32),
}

impl FileId {
    /// The file that holds `page` of table `id`.
    pub fn from_page(id: TableId, page: u64) -> Self {
        Self::Table { id, first_page: get_file_pages(page).start }
    }

    pub fn parse(directory: &str, name: &str) -> Option<Self> {
        let file = match name.split('.').collect::<Vec<_>>()[..] {
            [index, "segment"] => Self::Segment(index.parse().ok()?),
            [table, "table"] => Self::from_page(TableId::from_name(table)?, 0),
            [table, page, "table"] => {
                Self::from_page(TableId::from_name(table)?, page.parse().ok()?)
            }
            _ => return None,
        };
        (file.to_string() == format!("{directory}/{name}")).then_some(file)
    }

    pub fn parse_segment_name(name: &str) -> Option<u32> {
        Self::parse(LOG_DIRECTORY, name)?.as_segment()
    }

    pub fn as_segment(self) -> Option<u32> {
        if let Self::Segment(index) = self { Some(index) } else { None }
    }

    /// The files of `part` in one subdirectory of `data_directory`, in ascending order.
    pub fn list_local(
        data_directory: &Path,
        part: LogPart,
        directory: &str,
    ) -> Result<Vec<Self>, StorageError> {
        let paths = match file::list_directory(&part.get_path(data_directory, directory)) {
            Err(error) if error.is_not_found() => Vec::new(),
            paths => paths?,
        };
        let prefix = part.get_name_prefix(directory);
        let names = paths.iter().filter_map(|it| it.file_name()?.to_str()?.strip_prefix(&prefix));
        let mut files: Vec<_> = names.filter_map(|name| Self::parse(directory, name)).collect();
        files.sort_unstable();
        Ok(files)
    }
}

/// The name of its object, and the argument of [`LogPart::get_path`].
impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(index) => write!(formatter, "{LOG_DIRECTORY}/{index:010}.segment"),
            Self::Table { id, first_page: 0 } => write!(formatter, "{INDEX_DIRECTORY}/{id}.table"),
            Self::Table { id, first_page } => {
                write!(formatter, "{INDEX_DIRECTORY}/{id}.{first_page:013}.table")
            }
            Self::Snapshot(index) => write!(formatter, "snapshots/{index:010}.snapshot"),
        }
    }
}

/// The pages of the table file that holds `page`.
pub(crate) fn get_file_pages(page: u64) -> Range<u64> {
    let page_count = 1 << page.clamp(MIN_TABLE_FILE_PAGES, MAX_TABLE_FILE_PAGES).ilog2();
    let start = page - page % page_count;
    start..start.saturating_add(page_count)
}

/// Splits `pages` at the boundaries of table files.
pub(crate) fn split_by_file(mut pages: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let part = pages.start..pages.end.min(get_file_pages(pages.start).end);
        pages.start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_files_double_in_length_up_to_16_mib() {
        let starts: Vec<_> = split_by_file(0..13_000).map(|pages| pages.start).collect();
        assert_eq!(starts, [0, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 12_288]);
    }

    #[test]
    fn only_canonical_names_are_parsed() {
        let parse = |name| FileId::parse(INDEX_DIRECTORY, name);
        let expected = FileId::from_page(TableId::Tree { level: 4 }, 100);
        assert_eq!(parse("tree-04.0000000000064.table"), Some(expected));
        assert_eq!(parse("blocks.table"), Some(FileId::from_page(TableId::Blocks, 0)));
        for name in ["tree-04.0000000000065.table", "tree-04.64.table", "0000000001.segment"] {
            assert_eq!(parse(name), None, "{name}");
        }
    }
}
