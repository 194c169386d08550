use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nuvale_types::{EpochChain, Evidence, VerifiedEvidence};
use parking_lot::Mutex;

use crate::envelope::FileKind;
use crate::error::IoContext;
use crate::{StorageError, file};

const EVIDENCE_FILE_KIND: FileKind = FileKind::new(b"NUVALEVD", 1);
const EVIDENCE_DIRECTORY: &str = "evidence";
const EVIDENCE_EXTENSION: &str = "evidence";

/// The content of each stored file, with which the scrubber compares it.
pub(crate) type EvidenceFiles = Arc<Mutex<BTreeMap<PathBuf, Vec<u8>>>>;

/// Keeps evidence forever, one file each.
///
/// A broken enclave can sign any number of conflicts, so only the first evidence of each epoch,
/// node and kind is kept, or the first one without omitted headers.
pub struct EvidenceStore {
    directory: PathBuf,
    stored: Vec<VerifiedEvidence>,
    files: EvidenceFiles,
    unwritten_files: EvidenceFiles,
}

impl EvidenceStore {
    pub(crate) fn open(
        data_directory: &Path,
        epochs: &EpochChain,
        files: EvidenceFiles,
        unwritten_files: EvidenceFiles,
    ) -> Result<Self, StorageError> {
        let directory = data_directory.join(EVIDENCE_DIRECTORY);
        file::create_directory(&directory)?;
        let mut stored = Vec::new();
        for (path, evidence) in read_evidence_files(&directory)? {
            let verified = evidence.and_then(|evidence| {
                let committee = epochs.get_committee(evidence.epoch).ok()?;
                evidence.start_verification(committee).ok()?.finish_stored().ok()
            });
            match verified {
                Some(evidence) => {
                    files.lock().insert(path, EVIDENCE_FILE_KIND.encode(&*evidence));
                    stored.push(evidence);
                }
                None => tracing::warn!(?path, "ignoring evidence: damaged or of an unknown epoch"),
            }
        }
        Ok(Self { directory, stored, files, unwritten_files })
    }

    /// Stores `evidence` durably, or on a full disk leaves that to a background thread. Returns false if
    /// it keeps other evidence of that epoch, node and kind.
    pub fn insert(&mut self, evidence: &VerifiedEvidence) -> Result<bool, StorageError> {
        let get_key = |evidence: &Evidence| (evidence.epoch, evidence.node_id, evidence.kind);
        let key @ (epoch, node_id, kind) = get_key(evidence);
        let previous = self.stored.iter().find(|stored| get_key(stored) == key);
        if previous.is_some_and(|previous| !evidence.supersedes_evidence(previous)) {
            return Ok(false);
        }
        let name = format!("epoch-{epoch}-node-{node_id}-kind-{}.{EVIDENCE_EXTENSION}", kind as u8);
        let bytes = EVIDENCE_FILE_KIND.encode(&**evidence);
        let path = self.directory.join(name);
        // The background threads must not write the superseded content again.
        self.files.lock().remove(&path);
        self.unwritten_files.lock().remove(&path);
        let files = match write_evidence_file(&path, &bytes) {
            Err(error) if error.is_out_of_space() => {
                tracing::error!(%error, "the disk is full: evidence stays in memory until it has space");
                &self.unwritten_files
            }
            result => result.map(|()| &self.files)?,
        };
        files.lock().insert(path, bytes);
        self.stored.retain(|stored| get_key(stored) != key);
        self.stored.push(evidence.clone());
        Ok(true)
    }

    pub fn list(&self) -> &[VerifiedEvidence] {
        &self.stored
    }
}

/// The directory is empty on most nodes, so a cleanup may have removed it.
fn write_evidence_file(path: &Path, bytes: &[u8]) -> Result<(), StorageError> {
    path.parent().map_or(Ok(()), file::create_directory)?;
    file::write_atomically(path, bytes)
}

/// Writes each of `unwritten_files`, and moves it to `files`.
pub(crate) fn flush_evidence(
    unwritten_files: &EvidenceFiles,
    files: &EvidenceFiles,
) -> Result<(), StorageError> {
    let contents = unwritten_files.lock().clone();
    for (path, bytes) in contents {
        write_evidence_file(&path, &bytes)?;
        unwritten_files.lock().remove(&path);
        files.lock().insert(path, bytes);
    }
    Ok(())
}

/// Reads the evidence of a data directory, without verifying it or changing any file. Damage is an error.
pub fn read_stored_evidence(data_directory: &Path) -> Result<Vec<Evidence>, StorageError> {
    let files = read_evidence_files(&data_directory.join(EVIDENCE_DIRECTORY))?;
    let require_content = |(path, evidence): (PathBuf, Option<Evidence>)| {
        evidence.ok_or(std::io::ErrorKind::InvalidData).context("read", &path)
    };
    files.into_iter().map(require_content).collect()
}

/// The content of a damaged file is `None`.
fn read_evidence_files(directory: &Path) -> Result<Vec<(PathBuf, Option<Evidence>)>, StorageError> {
    let mut paths = file::list_directory(directory)?;
    paths.retain(|path| path.extension().is_some_and(|found| found == EVIDENCE_EXTENSION));
    paths.sort_unstable();
    let read_file = |path: PathBuf| {
        let bytes = file::read_envelope_file(&path)?;
        let evidence = EVIDENCE_FILE_KIND.decode(&bytes, &path)?;
        Ok((path, evidence))
    };
    paths.into_iter().map(read_file).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_evidence_file_does_not_count_as_absent() {
        let data_directory = tempfile::tempdir().unwrap();
        let directory = data_directory.path().join(EVIDENCE_DIRECTORY);
        std::fs::create_dir(&directory).unwrap();
        assert!(read_stored_evidence(data_directory.path()).unwrap().is_empty());
        std::fs::write(directory.join("epoch-0-node-0-kind-0.evidence"), [0; 64]).unwrap();
        assert!(read_stored_evidence(data_directory.path()).is_err());
    }
}
