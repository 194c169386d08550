//! Turns the input of `nuvale append` into payloads.
//!
//! Regular files are checked completely before their first entry is sent, so that a bad entry
//! leaves the ledger unchanged. A pipe can be read only once, and is checked as it is appended.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use nuvale_client::{
    AppendError, Client, EntryIdentity, Envelope, InputCheck, InputError, LineError, LineReader,
    Rejection,
};
use nuvale_types::limits::MAX_ENTRY_BYTES;

use super::convert_append_error;
use crate::exit::ClassifyError;
use crate::input_file::{is_stdin, open_input};

#[derive(Clone)]
pub struct Payload {
    pub bytes: Bytes,
    /// Absent for a whole file.
    pub line_number: Option<u64>,
}

pub type Payloads = Box<dyn Iterator<Item = anyhow::Result<Payload>> + Send>;

/// Each with its index in the input.
type IndexedPayloads<'input> =
    Box<dyn Iterator<Item = (u64, anyhow::Result<Payload>)> + Send + 'input>;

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

    pub fn into_payloads(self) -> anyhow::Result<Payloads> {
        match self {
            Self::Files(paths) => Ok(Box::new(paths.into_iter().map(|path| read_file(&path)))),
            Self::Lines(path) => read_lines(path),
        }
    }

    /// Whether every entry can be read again.
    pub fn is_regular(&self) -> bool {
        match self {
            Self::Files(paths) => paths.iter().all(|path| is_regular_file(path)),
            Self::Lines(path) => is_regular_file(path),
        }
    }

    pub fn read_regular_files(&self) -> anyhow::Result<IndexedPayloads<'_>> {
        Ok(match self {
            Self::Files(paths) => {
                let paths = (0..).zip(paths).filter(|(_, path)| is_regular_file(path));
                Box::new(paths.map(|(index, path)| (index, read_file(path))))
            }
            Self::Lines(path) if is_regular_file(path) => {
                Box::new((0..).zip(read_lines(path.clone())?))
            }
            Self::Lines(_) => Box::new(std::iter::empty()),
        })
    }

    /// Returns the number of entries, or 0 for the lines of a pipe. `build_envelope` takes an entry's index.
    pub async fn check_regular_files(
        &self,
        client: &Client,
        identity: EntryIdentity,
        build_envelope: impl Fn(u64) -> Envelope,
    ) -> anyhow::Result<u64> {
        let check_entries = async {
            let (mut check, mut entry_count) = (InputCheck::new(client, identity), 0);
            let describe = |error| self.describe_error(error);
            for (index, payload) in self.read_regular_files()? {
                check
                    .push_entry(index, &build_envelope(index), payload?.bytes)
                    .await
                    .map_err(describe)?;
                entry_count += 1;
            }
            check.decide_entries().await.map_err(describe)?;
            anyhow::Ok(match self {
                Self::Files(paths) => paths.len() as u64,
                Self::Lines(_) => entry_count,
            })
        };
        check_entries.await.context("nothing was appended")
    }

    /// Names the file or the line that is too large, and the limit that remains for it beside its envelope.
    fn describe_error(&self, InputError { index, error }: InputError) -> anyhow::Error {
        let AppendError::Rejected(Rejection::TooLarge { length, limit }) = error else {
            return convert_append_error(error);
        };
        let get_limit = |payload: &[u8]| (limit + payload.len()).saturating_sub(length);
        let description = match self {
            Self::Files(paths) => {
                let path = &paths[index as usize];
                read_file(path)
                    .ok()
                    .map(|payload| build_size_error(path, get_limit(&payload.bytes)))
            }
            Self::Lines(path) => (open_input(path).ok())
                .and_then(|file| LineReader::new(file, MAX_ENTRY_BYTES).nth(index as usize)?.ok())
                .map(|line| {
                    let (line_number, max_line_bytes) = (line.number, get_limit(&line.content));
                    anyhow!(LineError::TooLong { line_number, max_line_bytes })
                        .context(format!("cannot append {path:?}"))
                }),
        };
        description.unwrap_or_else(|| convert_append_error(error))
    }
}

pub fn is_regular_file(path: &Path) -> bool {
    !is_stdin(path) && path.is_file()
}

fn build_size_error(path: &Path, max_entry_bytes: usize) -> anyhow::Error {
    anyhow!("{path:?} is too large: the ledger's limit for an entry is {max_entry_bytes} bytes")
}

/// A longer file ends one byte past `MAX_ENTRY_BYTES`, so no epoch admits it.
fn read_file(path: &Path) -> anyhow::Result<Payload> {
    let mut payload = Vec::new();
    let mut input = open_input(path)?.take(MAX_ENTRY_BYTES as u64 + 1);
    input.read_to_end(&mut payload).with_context(|| format!("cannot read {path:?}"))?;
    ensure!(!payload.is_empty(), "{path:?} is empty, and an entry needs at least 1 byte");
    Ok(Payload { bytes: payload.into(), line_number: None })
}

fn read_lines(path: PathBuf) -> anyhow::Result<Payloads> {
    let lines = LineReader::new(open_input(&path)?, MAX_ENTRY_BYTES);
    Ok(Box::new(lines.map(move |line| {
        line.map(|line| Payload { bytes: line.content, line_number: Some(line.number) })
            .with_context(|| format!("cannot append {path:?}"))
    })))
}
