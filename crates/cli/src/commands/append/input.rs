//! Turns the input of `nuvale append` into payloads.
//!
//! Regular files are checked completely before their first entry is sent, so that a bad entry
//! leaves the ledger unchanged. A pipe can be read only once, and is checked as it is appended.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use nuvale_client::{EntryLimits, LineError, LineReader};
use nuvale_types::limits::MAX_ENTRY_BYTES;

use crate::exit::ClassifyError;
use crate::input_file::{is_stdin, open_input};

pub type Payloads = Box<dyn Iterator<Item = anyhow::Result<Bytes>> + Send>;

/// An entry above the limit that applied at the command's start. A later epoch may allow it.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct OversizedEntry {
    pub payload: Bytes,
    message: String,
}

pub enum Input {
    Files(Vec<PathBuf>),
    Lines(PathBuf),
}

impl Input {
    /// Fails if a path is missing or is a directory.
    pub fn open(files: Vec<PathBuf>, lines: Option<PathBuf>) -> anyhow::Result<Self> {
        let check_path = |path: &PathBuf| {
            let metadata = path.metadata().with_context(|| format!("cannot open {path:?}"))?;
            ensure!(!metadata.is_dir(), "{path:?} is a directory; name the files in it");
            Ok(())
        };
        let mut paths = files.iter().chain(&lines).filter(|path| !is_stdin(path));
        paths.try_for_each(check_path).or_usage_error()?;
        Ok(lines.map_or(Self::Files(files), Self::Lines))
    }

    pub fn into_checked_payloads(self, limits: EntryLimits) -> anyhow::Result<Payloads> {
        match self {
            Self::Files(paths) => {
                let paths = paths.into_iter().enumerate();
                Ok(Box::new(
                    paths.map(move |(index, path)| read_file(&path, limits.get_max_bytes(index))),
                ))
            }
            Self::Lines(path) => read_lines(path, limits),
        }
    }

    /// Returns the number of entries, or 0 for the lines of a pipe.
    pub fn check_regular_files(&self, limits: EntryLimits) -> anyhow::Result<usize> {
        let result = match self {
            Self::Files(paths) => (paths
                .iter()
                .enumerate()
                .filter(|(_, path)| is_regular_file(path)))
            .try_for_each(|(index, path)| read_file(path, limits.get_max_bytes(index)).map(drop))
            .map(|()| paths.len()),
            Self::Lines(path) if is_regular_file(path) => {
                read_lines(path.clone(), limits)?.map(|line| line.map(|_| 1)).sum()
            }
            Self::Lines(_) => Ok(0),
        };
        result.context("nothing was appended")
    }
}

pub fn is_regular_file(path: &Path) -> bool {
    !is_stdin(path) && path.is_file()
}

fn read_file(path: &Path, max_entry_bytes: usize) -> anyhow::Result<Bytes> {
    let mut payload = Vec::new();
    let mut input = open_input(path)?.take(MAX_ENTRY_BYTES as u64 + 1);
    input.read_to_end(&mut payload).with_context(|| format!("cannot read {path:?}"))?;
    ensure!(!payload.is_empty(), "{path:?} is empty, and an entry needs at least 1 byte");
    ensure!(
        payload.len() <= max_entry_bytes,
        OversizedEntry {
            payload: payload.into(),
            message: format!(
                "{path:?} is too large: the ledger's limit for an entry is {max_entry_bytes} bytes"
            ),
        }
    );
    Ok(payload.into())
}

fn read_lines(path: PathBuf, limits: EntryLimits) -> anyhow::Result<Payloads> {
    let lines = LineReader::new(open_input(&path)?, MAX_ENTRY_BYTES);
    Ok(Box::new(lines.enumerate().map(move |(index, line)| {
        let max_line_bytes = limits.get_max_bytes(index);
        let build_error = |line_number| LineError::TooLong { line_number, max_line_bytes };
        let payload: anyhow::Result<_> = match line {
            Ok(line) if line.content.len() <= max_line_bytes => Ok(line.content),
            Ok(line) => {
                let message = build_error(line.number).to_string();
                Err(OversizedEntry { payload: line.content, message }.into())
            }
            Err(LineError::TooLong { line_number, .. }) => Err(build_error(line_number).into()),
            Err(error) => Err(error.into()),
        };
        payload.with_context(|| format!("cannot append {path:?}"))
    })))
}
