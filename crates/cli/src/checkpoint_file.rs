//! The highest checkpoint of a client, kept between commands (P2, P3).
//!
//! The file is a JSON object with one record per ledger ID. Writers hold a lock and replace the
//! file by a rename, so readers need no lock and a crash leaves the old or the new content.
//!
//! A second file has the epoch proofs, with which the client finds the cluster even if no node of the
//! genesis remains. They are too large to be written with each checkpoint. A third, which is never
//! synced and may be torn, has the newest certificate of a process that cannot wait for the disk.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use nuvale_api::epoch_file::{extend_epoch_file, extend_from_file};
use nuvale_api::files::json::parse_json;
use nuvale_api::files::{read_json_file, replace_json_file};
use nuvale_client::TrustedCheckpoint;
use nuvale_types::{
    Certificate, Checkpoint, Epoch, EpochChain, EpochProof, LedgerId, VerifiedCertificate,
};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

#[derive(Serialize, Deserialize)]
struct LedgerRecord {
    checkpoint: Checkpoint,
    /// Commits `checkpoint`, which tells a damaged file from a fork. Version 0.1.0 stored none.
    #[serde(skip_serializing_if = "Option::is_none")]
    certificate: Option<Arc<Certificate>>,
    /// The number of `epoch_proofs`.
    epoch: Epoch,
    /// Version 0.1.0 stored them here. The first write moves them to the epoch file.
    epoch_proofs: Box<RawValue>,
}

impl LedgerRecord {
    fn verify(self, epochs: &mut EpochChain) -> anyhow::Result<TrustedCheckpoint> {
        let Self { checkpoint, certificate, epoch, epoch_proofs } = self;
        let proofs: Vec<Arc<EpochProof>> = parse_json(epoch_proofs.get())?;
        let proof_count = proofs.len() as u64;
        ensure!(proof_count == epoch.0, "it has {proof_count} epoch proofs, expected {epoch}");
        proofs.into_iter().try_for_each(|proof| epochs.extend(proof))?;
        // Without its epoch file, the checkpoint is confirmed like one that has no certificate.
        let known_epoch = epochs.current().epoch();
        let Some(certificate) = certificate.filter(|stored| stored.header.epoch <= known_epoch)
        else {
            return Ok(TrustedCheckpoint { checkpoint, certificate: None });
        };
        // A certificate beyond the end of its epoch is no damage: it exposes a disaster recovery.
        let committee = epochs.get_committee(certificate.header.epoch)?;
        let certificate = Arc::unwrap_or_clone(certificate).verify(committee)?;
        ensure!(certificate.checkpoint() == checkpoint, "its certificate has another checkpoint");
        Ok(certificate.into())
    }
}

#[derive(Clone)]
pub struct CheckpointFile {
    path: PathBuf,
    ledger_id: LedgerId,
    /// The newest epoch that this process has stored.
    stored_epoch: Epoch,
}

impl CheckpointFile {
    pub fn new(path: PathBuf, ledger_id: LedgerId) -> Self {
        Self { path, ledger_id, stored_epoch: Epoch(0) }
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

    /// Verifies this ledger's record, and adds its epoch proofs to `epochs`.
    pub fn load(&self, epochs: &mut EpochChain) -> anyhow::Result<TrustedCheckpoint> {
        match self.read_records()?.remove(&self.ledger_id) {
            Some(record) => {
                extend_from_file(epochs, &self.get_ledger_file("epochs"))?;
                let durable = record.verify(epochs).with_context(|| self.describe_damage())?;
                let unsynced = self
                    .read_unsynced_certificate(epochs)
                    .filter(|it| it.checkpoint().size > durable.checkpoint.size);
                Ok(unsynced.map_or(durable, TrustedCheckpoint::from))
            }
            None => Ok(TrustedCheckpoint { checkpoint: Checkpoint::empty(), certificate: None }),
        }
    }

    fn read_unsynced_certificate(&self, epochs: &EpochChain) -> Option<VerifiedCertificate> {
        let file = File::open(self.get_ledger_file("recent")).ok()?;
        file.lock_shared().ok()?;
        epochs.verify_certificate(parse_unsynced_file(&file)?.1).ok()
    }

    /// Like [`CheckpointFile::advance`], which must have created the record. It survives the death of
    /// the process, and not a power loss.
    pub fn advance_without_sync(&self, certificate: &VerifiedCertificate) -> anyhow::Result<()> {
        let (path, size) = (self.get_ledger_file("recent"), certificate.checkpoint().size);
        let overwrite_file = || {
            let file =
                File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
            file.lock()?;
            if parse_unsynced_file(&file).is_some_and(|(stored_size, _)| stored_size >= size) {
                return Ok(());
            }
            // Padding covers a longer predecessor, because truncation can wait for the disk.
            let mut text = serde_json::to_vec(&(size, certificate.as_shared()))?;
            text.resize(text.len().max(file.metadata()?.len() as usize), b' ');
            file.write_all_at(&text, 0)
        };
        overwrite_file().with_context(|| format!("cannot save the checkpoint in {path:?}"))
    }

    /// The stored checkpoint, without verification.
    pub fn find_checkpoint(&self) -> anyhow::Result<Option<Checkpoint>> {
        Ok(self.read_records()?.get(&self.ledger_id).map(|record| record.checkpoint))
    }

    /// Stores `highest` and `epochs`, each unless the file has a later one.
    pub fn advance(
        &mut self,
        highest: &TrustedCheckpoint,
        epochs: &EpochChain,
    ) -> anyhow::Result<()> {
        let lock_file = self.open_lock_file()?;
        lock_file.lock()?;
        if epochs.current().epoch() > self.stored_epoch {
            extend_epoch_file(&self.get_ledger_file("epochs"), epochs)?;
            self.stored_epoch = epochs.current().epoch();
        }
        let result = self.advance_locked(highest);
        result.with_context(|| format!("cannot save the checkpoint in {:?}", self.path))
    }

    fn advance_locked(&self, highest: &TrustedCheckpoint) -> anyhow::Result<()> {
        let mut records = self.read_records()?;
        let stored = records.remove(&self.ledger_id);
        let certificate = highest.certificate.as_ref().map(|verified| verified.as_shared().clone());
        let (checkpoint, certificate) = match &stored {
            Some(stored) if stored.checkpoint == highest.checkpoint => {
                (stored.checkpoint, certificate.or(stored.certificate.clone()))
            }
            Some(stored) if stored.checkpoint.size >= highest.checkpoint.size => {
                (stored.checkpoint, stored.certificate.clone())
            }
            _ => (highest.checkpoint, certificate),
        };
        let (epoch, epoch_proofs) = match stored {
            Some(stored) if stored.epoch > self.stored_epoch => (stored.epoch, stored.epoch_proofs),
            _ => (Epoch(0), to_raw_value(&[(); 0])?),
        };
        records
            .insert(self.ledger_id, LedgerRecord { checkpoint, certificate, epoch, epoch_proofs });
        Ok(replace_json_file(&self.path, &records)?)
    }

    fn read_records(&self) -> anyhow::Result<BTreeMap<LedgerId, LedgerRecord>> {
        if !self.path.try_exists().with_context(|| format!("cannot read {:?}", self.path))? {
            return Ok(BTreeMap::new());
        }
        let records: BTreeMap<LedgerId, LedgerRecord> =
            read_json_file(&self.path).with_context(|| self.describe_damage())?;
        for (ledger_id, record) in &records {
            let mut certificates = record.certificate.iter();
            let has_id = certificates.all(|certificate| certificate.header.ledger_id == *ledger_id);
            ensure!(has_id, "{}: a record has another ledger's ID", self.describe_damage());
        }
        Ok(records)
    }

    fn describe_damage(&self) -> String {
        let path = &self.path;
        format!(
            "{path:?} is not a checkpoint file, or is damaged; restore it, or delete it to forget \
             earlier checkpoints"
        )
    }
}

/// Returns the committed size and its certificate.
fn parse_unsynced_file(file: &File) -> Option<(u64, Certificate)> {
    serde_json::from_str(&io::read_to_string(file).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use nuvale_types::Digest;
    use nuvale_types::fixtures::build_configuration;

    use super::*;

    #[test]
    fn concurrent_writers_keep_the_highest_checkpoint_of_each_ledger() {
        let directory = tempfile::tempdir().unwrap();
        let ledgers =
            [4, 5].map(|node_count| EpochChain::new(build_configuration(node_count, 1)).unwrap());
        let open = |epochs: &EpochChain| {
            CheckpointFile::new(directory.path().join("file"), epochs.ledger_id())
        };
        std::thread::scope(|scope| {
            for size in (1..=16).rev() {
                let epochs = &ledgers[size as usize % 2];
                let checkpoint = Checkpoint { size, root: Digest::ZERO };
                let highest = TrustedCheckpoint { checkpoint, certificate: None };
                scope.spawn(move || open(epochs).advance(&highest, epochs).unwrap());
            }
        });
        assert_eq!(
            ledgers.map(|epochs| open(&epochs).find_checkpoint().unwrap().unwrap().size),
            [16, 15]
        );
    }
}
