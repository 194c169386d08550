//! The newest certificate of a process that cannot wait for the disk. Each such process overwrites a file of
//! its own, which is never synced and may be torn by a power loss. Readers take no lock.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nuvale_client::TrustedCheckpoint;
use nuvale_types::{Certificate, Epoch, EpochChain, VerifiedCertificate};

use super::CheckpointFile;

pub struct RecentFile {
    checkpoint_file: CheckpointFile,
    /// Its lock tells other writers to use the next index.
    file: File,
    saved_size: u64,
    /// The newest epoch whose proofs are saved.
    saved_epoch: Epoch,
}

impl CheckpointFile {
    fn iter_recent_files(&self) -> impl Iterator<Item = PathBuf> {
        (0_u64..).map(|index| self.get_ledger_file(&format!("recent-{index}")))
    }

    fn list_recent_files(&self) -> io::Result<Vec<PathBuf>> {
        // Up to version 0.3.0, all processes shared one file.
        let shared_file = self.get_ledger_file("recent");
        let mut paths = Vec::from_iter(shared_file.try_exists()?.then_some(shared_file));
        for path in self.iter_recent_files() {
            if !path.try_exists()? {
                break;
            }
            paths.push(path);
        }
        Ok(paths)
    }

    /// Forgets the certificates of processes that have exited.
    pub(super) fn clear_unused_recent_files(&self) -> io::Result<()> {
        let paths = self.list_recent_files()?;
        let files = paths.iter().filter_map(|path| File::options().write(true).open(path).ok());
        files.filter(|file| file.try_lock().is_ok()).try_for_each(|file| file.set_len(0))
    }

    /// Returns those above `stored_size`.
    pub(super) fn read_recent_checkpoints(
        &self,
        epochs: &EpochChain,
        stored_size: u64,
    ) -> anyhow::Result<Vec<TrustedCheckpoint>> {
        let mut checkpoints = Vec::new();
        for path in self.list_recent_files()? {
            let certificate =
                read_certificate(&path, epochs).with_context(|| format!("cannot read {path:?}"))?;
            let is_newer = |it: &VerifiedCertificate| it.checkpoint().size > stored_size;
            checkpoints.extend(certificate.filter(is_newer).map(TrustedCheckpoint::from));
        }
        Ok(checkpoints)
    }

    /// Takes the first file that no running process writes. [`CheckpointFile::advance`] must have run.
    pub fn open_recent_file(&self) -> anyhow::Result<RecentFile> {
        for path in self.iter_recent_files() {
            let describe_failure = || format!("cannot save checkpoints in {path:?}");
            let file = File::options().write(true).create(true).truncate(false).open(&path);
            let file = file.with_context(describe_failure)?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => continue,
                result => result.with_context(describe_failure)?,
            }
            let (checkpoint_file, saved_epoch) = (self.clone(), self.stored_epoch);
            return Ok(RecentFile { checkpoint_file, file, saved_size: 0, saved_epoch });
        }
        unreachable!("the indexes do not end")
    }
}

impl RecentFile {
    /// Makes `certificate` survive the death of the process, and not a power loss. The first of each
    /// epoch waits for the disk, because no later process could verify it without that epoch's proof.
    /// So does each one before the ledger's first record, without which recent files are not loaded.
    pub fn save_certificate(
        &mut self,
        certificate: &VerifiedCertificate,
        epochs: &EpochChain,
    ) -> anyhow::Result<()> {
        let result = self.write_certificate(certificate, epochs);
        let path = self.checkpoint_file.get_path();
        result.with_context(|| format!("cannot save the checkpoint beside {path:?}"))
    }

    /// Reads the checkpoint file only until it has a record of the ledger.
    fn has_ledger_record(&mut self) -> anyhow::Result<bool> {
        let file = &mut self.checkpoint_file;
        if file.known_checkpoint.is_none() {
            let record = file.read_records()?.remove(&file.ledger_id);
            file.known_checkpoint = record.map(|record| record.checkpoint);
        }
        Ok(file.known_checkpoint.is_some())
    }

    fn write_certificate(
        &mut self,
        certificate: &VerifiedCertificate,
        epochs: &EpochChain,
    ) -> anyhow::Result<()> {
        let (checkpoint, certificate) = (certificate.checkpoint(), certificate.as_shared());
        if checkpoint.size <= self.saved_size {
            return Ok(());
        }
        if !self.has_ledger_record()? || certificate.header.epoch > self.saved_epoch {
            self.checkpoint_file.write_pending_file(checkpoint, certificate, epochs)?;
            self.saved_epoch = certificate.header.epoch;
        }
        // Padding covers a longer predecessor, because truncation can wait for the disk.
        let mut text = serde_json::to_vec(&(checkpoint.size, certificate))?;
        text.resize(text.len().max(self.file.metadata()?.len() as usize), b' ');
        self.file.write_all_at(&text, 0)?;
        self.saved_size = checkpoint.size;
        Ok(())
    }
}

/// A read that overlaps a write can be torn too, so invalid content counts only if it is read twice.
fn read_certificate(path: &Path, epochs: &EpochChain) -> io::Result<Option<VerifiedCertificate>> {
    let mut previous_text = Vec::new();
    loop {
        let text = fs::read(path)?;
        let parsed = serde_json::from_slice::<(u64, Certificate)>(&text).ok();
        // A certificate beyond the end of its epoch is no damage: it exposes a disaster recovery.
        let certificate = parsed.and_then(|(_, parsed)| {
            let committee = &epochs.get_certifiers(parsed.header.epoch).ok()?;
            parsed.verify(committee).ok()
        });
        if certificate.is_some() || text == previous_text {
            return Ok(certificate);
        }
        previous_text = text;
    }
}
