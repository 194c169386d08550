//! The highest checkpoint of a client, kept between commands (P2, P3).
//!
//! The file is a JSON object with one record per ledger ID. Writers hold a lock and replace the
//! file by a rename, so readers need no lock and a crash leaves the old or the new content.
//!
//! A second file has the epoch proofs, with which the client finds the cluster even if no node of the
//! genesis remains. They are too large to be written with each checkpoint.
//!
//! A directory has the *pending* records, each in a file of its own, which needs no lock. A checkpoint is
//! pending until the stored one is proved to extend it, or if a suspended process holds the lock. Any later
//! process loads these, and removes those that it has proved and superseded.

mod recent;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nuvale_api::epoch_file::{extend_epoch_file, extend_from_file};
use nuvale_api::files::json::parse_json;
use nuvale_api::files::{FileError, read_json_file, replace_json_file, resolve_symbolic_links};
use nuvale_client::TrustedCheckpoint;
use nuvale_types::{Certificate, Checkpoint, Epoch, EpochChain, EpochProof, LedgerId};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

pub use self::recent::RecentFile;

/// After this wait for the lock, a process saves a pending record instead.
const LOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// Marks a pending record that was saved while the file had no record of its ledger.
const FIRST_RECORD_SUFFIX: &str = ".first.json";
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Serialize, Deserialize)]
struct LedgerRecord {
    checkpoint: Checkpoint,
    /// Commits `checkpoint`, which tells a damaged file from a fork. Version 0.1.0 stored none.
    #[serde(skip_serializing_if = "Option::is_none")]
    certificate: Option<Arc<Certificate>>,
    /// The epoch that `epoch_proofs` lead to.
    epoch: Epoch,
    /// Of a pending record, or of version 0.1.0. The next write moves them to the epoch file.
    epoch_proofs: Box<RawValue>,
}

impl LedgerRecord {
    fn verify(self, epochs: &mut EpochChain) -> anyhow::Result<TrustedCheckpoint> {
        let Self { checkpoint, certificate, epoch, epoch_proofs } = self;
        let proofs: Vec<Arc<EpochProof>> = parse_json(epoch_proofs.get())?;
        let last_epoch = get_last_epoch(&proofs);
        ensure!(
            last_epoch == epoch,
            "its epoch proofs lead to epoch {last_epoch}, expected {epoch}"
        );
        proofs.into_iter().try_for_each(|proof| epochs.extend(proof))?;
        // Without its epoch file, the checkpoint is confirmed like one that has no certificate.
        let known_epoch = epochs.current().epoch();
        let Some(certificate) = certificate.filter(|stored| stored.header.epoch <= known_epoch)
        else {
            return Ok(TrustedCheckpoint { checkpoint, certificate: None });
        };
        // A certificate beyond the end of its epoch is no damage: it exposes a disaster recovery.
        let committee = &epochs.get_certifiers(certificate.header.epoch)?;
        let certificate = Arc::unwrap_or_clone(certificate).verify(committee)?;
        ensure!(certificate.checkpoint() == checkpoint, "its certificate has another checkpoint");
        Ok(certificate.into())
    }
}

fn get_last_epoch(proofs: &[Arc<EpochProof>]) -> Epoch {
    proofs.last().map_or(Epoch(0), |proof| proof.record.change.epoch)
}

#[derive(Clone)]
pub struct CheckpointFile {
    path: PathBuf,
    ledger_id: LedgerId,
    /// The newest epoch that this process has stored.
    stored_epoch: Epoch,
    /// The checkpoint of the record that this process last loaded or stored.
    known_checkpoint: Option<Checkpoint>,
    /// The pending records that this process has loaded or saved, and files that are obsolete.
    pending_files: Vec<PathBuf>,
    /// Zero after a wait has failed, so that a suspended process delays only one save.
    lock_timeout: Duration,
}

impl CheckpointFile {
    /// If `path` is a symbolic link, all files are beside its target.
    pub fn new(path: &Path, ledger_id: LedgerId) -> anyhow::Result<Self> {
        Ok(Self {
            path: resolve_symbolic_links(path).with_context(|| format!("cannot read {path:?}"))?,
            ledger_id,
            stored_epoch: Epoch(0),
            known_checkpoint: None,
            pending_files: Vec::new(),
            lock_timeout: LOCK_TIMEOUT,
        })
    }

    /// Fails if the file is not in a writable directory.
    pub fn open_lock_file(&self) -> anyhow::Result<File> {
        let path = &self.path;
        File::create(path.with_added_extension("lock")).with_context(|| {
            format!("cannot save checkpoints in {path:?}; set --checkpoint-file to a writable path")
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    fn get_ledger_file(&self, name: &str) -> PathBuf {
        self.path.with_added_extension(format!("{:.16}.{name}.json", self.ledger_id.to_string()))
    }

    fn get_pending_directory(&self) -> PathBuf {
        self.get_ledger_file("pending").with_extension("")
    }

    fn get_pending_file(&self, Checkpoint { size, root }: Checkpoint) -> PathBuf {
        let suffix = if self.known_checkpoint.is_none() { FIRST_RECORD_SUFFIX } else { ".json" };
        self.get_pending_directory().join(format!("{size}-{root}{suffix}"))
    }

    /// Verifies the saved checkpoints that this process has neither loaded nor saved before, and adds
    /// their epoch proofs to `epochs`. Only that of the file's own record can lack a certificate.
    pub fn load(&mut self, epochs: &mut EpochChain) -> anyhow::Result<Vec<TrustedCheckpoint>> {
        // In this order, because a pending record is removed only after its successor is saved.
        let mut pending = self.read_pending_records()?;
        let record = self.read_records()?.remove(&self.ledger_id);
        let (paths, mut loaded) = (Vec::from_iter(pending.keys().cloned()), Vec::new());
        if record.is_none() {
            // Deleting the file forgets every checkpoint that followed its record.
            pending.retain(|path, _| path.to_string_lossy().ends_with(FIRST_RECORD_SUFFIX));
        }
        let record = record.filter(|record| self.known_checkpoint != Some(record.checkpoint));
        if record.is_some() || !pending.is_empty() {
            extend_from_file(epochs, &self.get_ledger_file("epochs"))?;
        }
        for (path, record) in pending {
            loaded.push(record.verify(epochs).with_context(|| describe_damage(&path))?);
        }
        if let Some(record) = record {
            let checkpoint = record.checkpoint;
            loaded.push(record.verify(epochs).with_context(|| describe_damage(&self.path))?);
            if self.known_checkpoint.is_none() {
                loaded.extend(self.read_recent_checkpoints(epochs, checkpoint.size)?);
            }
            self.known_checkpoint = Some(checkpoint);
        }
        self.pending_files.extend(paths);
        Ok(loaded)
    }

    fn read_pending_records(&self) -> anyhow::Result<BTreeMap<PathBuf, LedgerRecord>> {
        let directory = self.get_pending_directory();
        'listing: loop {
            let entries: Vec<_> = match fs::read_dir(&directory).and_then(Iterator::collect) {
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                result => result.with_context(|| format!("cannot read {directory:?}"))?,
            };
            let mut records = BTreeMap::new();
            for path in entries.iter().map(fs::DirEntry::path) {
                if path.extension() == Some("json".as_ref()) && !self.pending_files.contains(&path)
                {
                    let record = match read_json_file(&path) {
                        Err(_) if !path.is_symlink() && !path.try_exists()? => continue 'listing,
                        result => result.map_err(describe_read_error)?,
                    };
                    records.insert(path, record);
                }
            }
            return Ok(records);
        }
    }

    /// Saves `highest` and `epochs`, each unless the file has a later one. Every checkpoint that this process
    /// has loaded or saved must be in `unlinked`, or else be proved to be a prefix of `highest`.
    pub fn advance(
        &mut self,
        highest: &TrustedCheckpoint,
        unlinked: &[TrustedCheckpoint],
        epochs: &EpochChain,
    ) -> anyhow::Result<()> {
        let result = self.save_records(highest, unlinked, epochs);
        result.with_context(|| format!("cannot save the checkpoint in {:?}", self.path))
    }

    fn save_records(
        &mut self,
        highest: &TrustedCheckpoint,
        unlinked: &[TrustedCheckpoint],
        epochs: &EpochChain,
    ) -> anyhow::Result<()> {
        let mut kept_files = Vec::new();
        for checkpoint in unlinked {
            kept_files.push(self.save_pending_record(checkpoint, epochs)?);
        }
        let is_stored = match self.acquire_lock()? {
            Some(_lock_file) => self.advance_locked(highest, epochs)?,
            None => false,
        };
        if !is_stored {
            kept_files.push(self.save_pending_record(highest, epochs)?);
        }
        for path in std::mem::replace(&mut self.pending_files, kept_files) {
            if !self.pending_files.contains(&path) {
                // A file that remains only costs a later process one proof.
                fs::remove_file(path).ok();
            }
        }
        Ok(())
    }

    /// Returns `None` if another process keeps the lock.
    fn acquire_lock(&mut self) -> anyhow::Result<Option<File>> {
        let lock_file = self.open_lock_file()?;
        let deadline = Instant::now() + std::mem::take(&mut self.lock_timeout);
        while let Err(error) = lock_file.try_lock() {
            match error {
                TryLockError::Error(error) => return Err(error.into()),
                TryLockError::WouldBlock if Instant::now() >= deadline => return Ok(None),
                TryLockError::WouldBlock => std::thread::sleep(LOCK_POLL_INTERVAL),
            }
        }
        self.lock_timeout = LOCK_TIMEOUT;
        Ok(Some(lock_file))
    }

    /// Returns the record's path. A checkpoint without a certificate proves no fork, and gets no record.
    fn save_pending_record(
        &self,
        TrustedCheckpoint { checkpoint, certificate }: &TrustedCheckpoint,
        epochs: &EpochChain,
    ) -> anyhow::Result<PathBuf> {
        let path = self.get_pending_file(*checkpoint);
        if let Some(certificate) = certificate
            && !self.pending_files.contains(&path)
        {
            self.write_pending_file(*checkpoint, certificate.as_shared(), epochs)?;
        }
        Ok(path)
    }

    fn write_pending_file(
        &self,
        checkpoint: Checkpoint,
        certificate: &Arc<Certificate>,
        epochs: &EpochChain,
    ) -> anyhow::Result<()> {
        let proofs = if certificate.header.epoch > self.stored_epoch {
            epochs.list_stored_proofs()
        } else {
            Vec::new()
        };
        let record = LedgerRecord {
            checkpoint,
            certificate: Some(certificate.clone()),
            epoch: get_last_epoch(&proofs),
            epoch_proofs: to_raw_value(&proofs)?,
        };
        create_directory(&self.get_pending_directory())?;
        Ok(replace_json_file(&self.get_pending_file(checkpoint), &record)?)
    }

    /// Returns whether the file's record now has `highest`.
    fn advance_locked(
        &mut self,
        highest: &TrustedCheckpoint,
        epochs: &EpochChain,
    ) -> anyhow::Result<bool> {
        if epochs.current().epoch() > self.stored_epoch {
            extend_epoch_file(&self.get_ledger_file("epochs"), epochs)?;
            self.stored_epoch = epochs.current().epoch();
        }
        let mut records = self.read_records()?;
        let stored = records.remove(&self.ledger_id);
        let checkpoint = highest.checkpoint;
        let mut certificate = highest.certificate.as_ref().map(|it| it.as_shared().clone());
        match &stored {
            Some(stored) if stored.checkpoint == checkpoint => {
                certificate = certificate.or(stored.certificate.clone());
            }
            Some(stored) if stored.checkpoint.size >= checkpoint.size => return Ok(false),
            // Another process has stored it since the last `load`, so no proof links it to `highest`.
            Some(LedgerRecord { checkpoint, certificate: Some(certificate), .. })
                if self.known_checkpoint != Some(*checkpoint) =>
            {
                self.write_pending_file(*checkpoint, certificate, epochs)?;
            }
            Some(_) => {}
            None => self.clear_unused_recent_files()?,
        }
        let (epoch, epoch_proofs) = match stored {
            Some(stored) if stored.epoch > self.stored_epoch => (stored.epoch, stored.epoch_proofs),
            _ => (Epoch(0), to_raw_value(&[(); 0])?),
        };
        records
            .insert(self.ledger_id, LedgerRecord { checkpoint, certificate, epoch, epoch_proofs });
        replace_json_file(&self.path, &records)?;
        self.known_checkpoint = Some(checkpoint);
        Ok(true)
    }

    fn read_records(&self) -> anyhow::Result<BTreeMap<LedgerId, LedgerRecord>> {
        if !self.path.try_exists().with_context(|| format!("cannot read {:?}", self.path))? {
            return Ok(BTreeMap::new());
        }
        let records: BTreeMap<LedgerId, LedgerRecord> =
            read_json_file(&self.path).map_err(describe_read_error)?;
        for (ledger_id, record) in &records {
            let mut certificates = record.certificate.iter();
            let has_id = certificates.all(|certificate| certificate.header.ledger_id == *ledger_id);
            ensure!(has_id, "{}: a record has another ledger's ID", describe_damage(&self.path));
        }
        Ok(records)
    }
}

/// A lack of descriptors must not make the user delete an intact file.
fn describe_read_error(error: FileError) -> anyhow::Error {
    if error.is_resource_exhaustion() {
        return error.into();
    }
    let description = describe_damage(&error.path);
    anyhow::Error::new(error).context(description)
}

fn describe_damage(path: &Path) -> String {
    format!(
        "{path:?} is not a checkpoint file, or is damaged; restore it, or delete it to forget \
         earlier checkpoints"
    )
}

/// Whoever may save the checkpoint file must be able to write here, also if root creates the directory.
fn create_directory(path: &Path) -> io::Result<()> {
    let parent = path.join("..");
    match fs::create_dir(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        result => {
            let metadata = result.and_then(|()| parent.metadata())?;
            let directory = File::options()
                .read(true)
                .custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW)
                .open(path)?;
            // Each needs a privilege, or a file system, that the process may lack.
            fchown(&directory, None, Some(metadata.gid())).ok();
            fchown(&directory, Some(metadata.uid()), None).ok();
            directory.set_permissions(metadata.permissions()).ok();
        }
    }
    nuvale_api::files::sync_path(&parent)
}
