//! Reads a file of receipts, evidence and proofs, in bounded memory.

use std::path::Path;
use std::sync::mpsc;
use std::thread;

use anyhow::Context;
use nuvale_client::{Line, LineError, LineReader, MAX_DOCUMENT_BYTES, read_document_group};

use crate::exit::ClassifyError;
use crate::input_file::open_input;

/// Yields the documents of the file `path` in groups. Another thread reads one group ahead.
pub fn read_document_groups(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Vec<Line>>>> {
    let mut lines = LineReader::new(open_input(path)?, MAX_DOCUMENT_BYTES);
    let (sender, groups) = mpsc::sync_channel(0);
    thread::Builder::new()
        .spawn(move || while sender.send(read_document_group(&mut lines)).is_ok() {})
        .context("cannot start the reader thread")?;
    Ok(std::iter::from_fn(move || {
        // Only the explicit end counts, so that a reader's panic cannot pass for a short file.
        let group = groups.recv().expect("the reader thread has panicked");
        let is_unreadable = matches!(group, Err(LineError::Io(_)));
        let group = group.with_context(|| format!("cannot read {path:?}"));
        if is_unreadable { group.or_usage_error() } else { group }.transpose()
    }))
}
