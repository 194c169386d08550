//! Reads a file of receipts, evidence and proofs, in bounded memory.

use std::path::Path;
use std::sync::mpsc;
use std::thread;

use anyhow::Context;
use nuvale_api::files::is_resource_exhaustion;
use nuvale_client::{Line, LineError, LineReader, MAX_DOCUMENT_BYTES, read_document_group};

use crate::exit::{UnavailableError, UsageError};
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
        group.map_err(|error| classify_line_error(error, path)).transpose()
    }))
}

/// Exit code 1 is the verdict "invalid", which neither a limit nor a failed read may give.
fn classify_line_error(error: LineError, path: &Path) -> anyhow::Error {
    let classify: fn(anyhow::Error) -> anyhow::Error = match &error {
        LineError::OutOfMemory { .. } => |error| UnavailableError(error).into(),
        LineError::Io(cause) if is_resource_exhaustion(cause) => {
            |error| UnavailableError(error).into()
        }
        LineError::Io(_) | LineError::TooLong { .. } => |error| UsageError(error).into(),
        _ => |error| error,
    };
    classify(anyhow::Error::new(error).context(format!("cannot read {path:?}")))
}
