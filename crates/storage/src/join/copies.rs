//! Finds all parts of a log in a data directory, a backup or an archive, for a reader.

use std::path::Path;

use nuvale_types::{Header, Height};

use super::snapshot_file::list_snapshot_paths;
use crate::layout::{LogPart, get_nested_directory};
use crate::{LogOffset, LogReader, StorageError, file};

impl LogReader {
    /// Opens the parts of a data directory's log in the order of their blocks. Each may repeat the last
    /// blocks of the previous one. Fails if there is a gap between two.
    pub fn open_all(data_directory: &Path) -> Result<Vec<Self>, StorageError> {
        let mut logs = vec![Self::open(data_directory)?];
        let mut parts = LogPart::list_joined(data_directory)?;
        parts.insert(LogPart::Joined(1));
        for part in parts {
            let log = match Self::open_part(data_directory, part) {
                Err(StorageError::NoLog(_)) if part == LogPart::Joined(1) => {
                    Self::open(&get_nested_directory(data_directory))
                }
                log => log,
            };
            let [path, copy_path] = list_snapshot_paths(data_directory, part);
            let has_snapshot = file::is_present(&path)? || file::is_present(&copy_path)?;
            match log {
                Err(StorageError::NoLog(_)) if has_snapshot => {
                    return Err(StorageError::MissingJoinedLog(data_directory.into()));
                }
                Err(StorageError::NoLog(_)) => {}
                log => logs.push(log?),
            }
        }
        for pair in logs.windows(2) {
            pair[0].is_continued_by(&pair[1])?.then_some(()).ok_or(StorageError::MissingHistory)?;
        }
        Ok(logs)
    }

    /// Like [`LogReader::open_all`] for each copy in the archive at `url`. A copy ends at a gap.
    pub fn open_archived_copies(url: &str) -> Result<Vec<(String, Vec<Self>)>, StorageError> {
        let mut logs = Self::open_archive(url)?;
        logs.sort_by_key(|(url, _)| LogPart::split_copy_name(url).1);
        // Each chain lists indexes of `logs`, from a first part on.
        let mut chains = Vec::<Vec<usize>>::new();
        for (index, (url, log)) in logs.iter().enumerate() {
            let (node_name, part) = LogPart::split_copy_name(url);
            let mut prefix = (part == LogPart::First).then(Vec::new);
            for chain in &chains {
                let (last_url, last_log) = &logs[chain[chain.len() - 1]];
                let (last_node_name, last_part) = LogPart::split_copy_name(last_url);
                if last_node_name == node_name
                    && last_part < part
                    && last_log.is_continued_by(log)?
                {
                    prefix = Some(chain.clone());
                    break;
                }
            }
            chains.extend(prefix.map(|prefix| [prefix, vec![index]].concat()));
        }
        if chains.is_empty() {
            return Err(StorageError::MissingHistory);
        }
        let is_maximal =
            |chain: &&Vec<usize>| chains.iter().filter(|it| it.starts_with(chain)).count() == 1;
        let build_copy = |chain: &Vec<usize>| {
            let (urls, parts): (Vec<_>, _) = chain.iter().map(|index| logs[*index].clone()).unzip();
            (urls.join(" and "), parts)
        };
        Ok(chains.iter().filter(is_maximal).map(build_copy).collect())
    }

    pub(super) fn find_first_header(&self) -> Result<Option<Header>, StorageError> {
        Ok(self.scan(LogOffset::START).into_headers().next().transpose()?.unzip().1)
    }

    /// Whether this log reaches the height of the parent of the first block of `joined`.
    fn is_continued_by(&self, joined: &Self) -> Result<bool, StorageError> {
        let first = joined.find_first_header()?;
        let find_last = |index| self.scan_segment(index).into_headers().last();
        let last = self.get_segment_range()?.rev().find_map(find_last).transpose()?;
        Ok(first.zip(last).is_some_and(|(first, (_, last))| {
            let ends_epoch =
                first.height == Height(1) && last.checkpoint == first.prepared.checkpoint;
            ends_epoch || (last.epoch, last.height.next()) >= (first.epoch, first.height)
        }))
    }
}
