//! Where the files of a log's parts are. All primary data is in `log/`, so that a copy of that
//! one directory omits nothing. Segment names sort like their blocks, except those of inserted parts.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use nuvale_types::{Epoch, Height};

use crate::error::IoContext;
use crate::file_id::{INDEX_DIRECTORY, LOG_DIRECTORY};
use crate::{StorageError, file};

const JOINED_NAME: &str = "joined";

/// Each part has its own segment numbers, index and archive manifest. Parts sort like their blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LogPart {
    /// Starts at genesis. It is the whole log unless the node has joined from a snapshot.
    First,
    /// The blocks after the snapshot of the join with this number, from 1.
    Joined(u32),
    /// J6: the history after lost blocks, from a snapshot of the block at `epoch` and `height`. It
    /// follows the part with `join_number`, which is 0 for the first.
    Inserted { join_number: u32, epoch: Epoch, height: Height },
}

impl Ord for LogPart {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_key = |part: &Self| match *part {
            Self::Inserted { join_number, epoch, height } => (join_number, Some((epoch, height))),
            _ => (part.get_join_number(), None),
        };
        get_key(self).cmp(&get_key(other))
    }
}

impl PartialOrd for LogPart {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl LogPart {
    /// The joined parts of which `data_directory` has a segment, a snapshot or a manifest.
    pub fn list_joined(data_directory: &Path) -> Result<BTreeSet<Self>, StorageError> {
        let parse_path = |path: &PathBuf| {
            let (stem, extension) = path.file_name()?.to_str()?.split_once('.')?;
            match extension {
                "snapshot" => Self::parse_number(stem.strip_prefix("join")?),
                "segment" | "manifest" => Self::parse_name(stem.split_once('-')?.0),
                _ => None,
            }
        };
        let mut parts = BTreeSet::new();
        for directory in ["", LOG_DIRECTORY].map(|name| data_directory.join(name)) {
            if file::is_directory(&directory)? {
                parts.extend(file::list_directory(&directory)?.iter().filter_map(parse_path));
            }
        }
        Ok(parts)
    }

    pub fn get_join_number(self) -> u32 {
        match self {
            Self::First => 0,
            Self::Joined(join_number) | Self::Inserted { join_number, .. } => join_number,
        }
    }

    pub fn is_inserted(self) -> bool {
        matches!(self, Self::Inserted { .. })
    }

    pub fn get_successor(self) -> Self {
        Self::Joined(self.get_join_number() + 1)
    }

    /// The names of the first join have no number.
    fn format_number(self) -> String {
        match self {
            Self::Joined(number @ 2..) => format!("{number:06}"),
            Self::Inserted { join_number, epoch, height } => {
                format!("{join_number:06}e{}h{}", epoch.0, height.0)
            }
            _ => String::new(),
        }
    }

    fn parse_number(text: &str) -> Option<Self> {
        let part = match text.split(['e', 'h']).collect::<Vec<_>>()[..] {
            [""] => Self::Joined(1),
            [number] => Self::Joined(number.parse().ok()?),
            [number, epoch, height] => Self::Inserted {
                join_number: number.parse().ok()?,
                epoch: Epoch(epoch.parse().ok()?),
                height: Height(height.parse().ok()?),
            },
            _ => return None,
        };
        (part.format_number() == text).then_some(part)
    }

    fn find_name(self) -> Option<String> {
        (self != Self::First).then(|| format!("{JOINED_NAME}{}", self.format_number()))
    }

    fn parse_name(name: &str) -> Option<Self> {
        Self::parse_number(name.strip_prefix(JOINED_NAME)?)
    }

    /// Of the file with the snapshot that this joined part continues.
    pub fn get_snapshot_name(self) -> String {
        format!("join{}.snapshot", self.format_number())
    }

    /// The name under which the node `node_name` archives this part.
    pub fn extend_node_name(self, node_name: &str) -> String {
        self.find_name().map_or_else(|| node_name.into(), |name| format!("{node_name}-{name}"))
    }

    /// Inverts [`LogPart::extend_node_name`].
    pub fn split_node_name(extended_name: &str) -> (&str, Self) {
        let split = extended_name.rsplit_once('-');
        let joined = split.and_then(|(node_name, name)| Some((node_name, Self::parse_name(name)?)));
        joined.unwrap_or((extended_name, Self::First))
    }

    /// The same for the prefix of a part's objects in an archive, which also has a random ID.
    pub fn split_copy_name(copy_name: &str) -> (&str, Self) {
        Self::split_node_name(copy_name.rsplit_once('-').unwrap_or_default().0)
    }

    /// Starts the names of this part's files in the subdirectory `directory`.
    pub fn get_name_prefix(self, directory: &str) -> String {
        let name = self.find_name().filter(|_| directory != INDEX_DIRECTORY);
        name.map_or_else(String::new, |name| name + "-")
    }

    /// `name` is the path that a file or subdirectory of the first part has in the data directory.
    pub fn get_path(self, data_directory: &Path, name: &str) -> PathBuf {
        let (directory, file_name) = name.split_once('/').unwrap_or(("", name));
        data_directory.join(match (self.find_name(), name.strip_prefix(INDEX_DIRECTORY)) {
            (Some(part_name), Some(rest)) => format!("{INDEX_DIRECTORY}/{part_name}{rest}").into(),
            _ if name == LOG_DIRECTORY => name.into(),
            _ => Path::new(directory).join(self.get_name_prefix(directory) + file_name),
        })
    }
}

/// Version 0.2.0 stored the joined part here, as the first part of a data directory of its own.
pub(crate) fn get_nested_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(JOINED_NAME)
}

/// Moves the files of the nested directory to their paths. It copies no bytes, and continues after a
/// crash.
pub(crate) fn flatten_nested_directory(data_directory: &Path) -> Result<(), StorageError> {
    let nested = get_nested_directory(data_directory);
    if !file::is_directory(&nested)? {
        return Ok(());
    }
    file::remove_file(&nested.join(file::LOCK_NAME))?;
    let mut sources = Vec::new();
    for path in file::list_directory(&nested)? {
        let is_merged = file::is_directory(&path)? && !path.ends_with(INDEX_DIRECTORY);
        sources.extend(if is_merged { file::list_directory(&path)? } else { vec![path] });
    }
    let get_target = |source: &PathBuf| {
        let name = source.strip_prefix(&nested).expect("the source is nested");
        let is_shared = name.ends_with(LogPart::Joined(1).get_snapshot_name());
        let part = if is_shared { LogPart::First } else { LogPart::Joined(1) };
        part.get_path(data_directory, &name.to_string_lossy())
    };
    let targets: Vec<_> = sources.iter().map(get_target).collect();
    for target in &targets {
        if file::is_present(target)? {
            return Err(StorageError::DuplicateJoinedLog(nested));
        }
    }
    tracing::info!("moving the files of {} to log/ and index/", nested.display());
    let directories: BTreeSet<_> = targets.iter().filter_map(|target| target.parent()).collect();
    directories.iter().try_for_each(|directory| file::create_directory(directory))?;
    for (source, target) in sources.iter().zip(&targets) {
        fs::rename(source, target).context("rename", source)?;
    }
    directories.iter().try_for_each(|directory| file::sync_directory(directory))?;
    file::remove_directory(&nested)
}
