//! Verifies a file of receipts, evidence and proofs, in bounded memory.

use std::path::Path;
use std::sync::mpsc;
use std::thread;

use anyhow::Context;
use nuvale_client::{FileVerifier, MAX_DOCUMENT_BYTES, Verdict, read_document_group};
use nuvale_types::EpochChain;

use crate::lines::{LineReader, open_input};

/// Calls `visit` with the verdicts on the documents of the file `path`, in order.
pub fn verify_file(
    epochs: &mut EpochChain,
    path: &Path,
    mut visit: impl FnMut(Verdict) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut lines = LineReader::new(open_input(path)?, MAX_DOCUMENT_BYTES);
    let (sender, groups) = mpsc::sync_channel(0);
    let reader = thread::Builder::new().spawn(move || {
        let mut groups = std::iter::from_fn(|| read_document_group(&mut lines).transpose());
        groups.try_for_each(|group| sender.send(group)).ok()
    })?;
    let mut verifier = FileVerifier::default();
    for group in groups {
        let group = group.with_context(|| format!("cannot read {path:?}"))?;
        verifier.verify_group(epochs, &group).into_iter().try_for_each(&mut visit)?;
    }
    reader.join().expect("the reader thread has panicked");
    verifier.finish().map_or(Ok(()), visit)
}
