//! J7: the lost blocks that operators have signed with their recovery plans.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nuvale_api::epoch_file::get_accepted_loss_file;
use nuvale_api::files::{check_exists, read_json_file, replace_public_json_file};
use nuvale_types::{AcceptedLoss, Epoch, EpochChain, Height};
use parking_lot::Mutex;

/// Each is verified, and is stored under the epoch that its plan ends.
pub struct AcceptedLosses {
    data_directory: PathBuf,
    losses: Mutex<BTreeMap<Epoch, AcceptedLoss>>,
}

fn verify_loss(epochs: &EpochChain, epoch: Epoch, loss: &AcceptedLoss) -> anyhow::Result<()> {
    let proof = epochs.find_recovery_proof(epoch).context("no recovery has ended its epoch")?;
    let signed_bytes = loss.encode_signed_bytes(&proof.certificate.header);
    Ok(epochs.get_committee(epoch)?.verify_operator_quorum(&signed_bytes, &loss.signatures)?)
}

fn get_received_file(data_directory: &Path, epoch: Epoch) -> PathBuf {
    data_directory.join(format!("recovery-{epoch}.loss.json"))
}

impl AcceptedLosses {
    /// Reads what `nuvale recovery install` has saved and what peers have sent. An unusable file is only
    /// reported, because peers send its content again.
    pub fn load_files(cluster_file: &Path, data_directory: &Path, epochs: &EpochChain) -> Self {
        let mut losses = BTreeMap::new();
        let ended_epochs = (0..epochs.current().epoch().0).map(Epoch);
        for epoch in ended_epochs.filter(|epoch| epochs.find_recovery_proof(*epoch).is_some()) {
            for path in [
                get_accepted_loss_file(cluster_file, epoch),
                get_received_file(data_directory, epoch),
            ] {
                let mut load_file = || {
                    if check_exists(&path)? {
                        let loss = read_json_file(&path)?;
                        verify_loss(epochs, epoch, &loss)?;
                        losses.entry(epoch).or_insert(loss);
                    }
                    anyhow::Ok(())
                };
                if let Err(error) = load_file() {
                    tracing::warn!(%error, "ignoring the lost blocks in {path:?}");
                }
            }
        }
        Self { data_directory: data_directory.into(), losses: losses.into() }
    }

    /// Verifies and saves what a peer has sent.
    pub fn insert_loss(
        &self,
        epochs: &EpochChain,
        epoch: Epoch,
        loss: AcceptedLoss,
    ) -> anyhow::Result<()> {
        if self.losses.lock().contains_key(&epoch) {
            return Ok(());
        }
        verify_loss(epochs, epoch, &loss)?;
        self.losses.lock().insert(epoch, loss.clone());
        replace_public_json_file(&get_received_file(&self.data_directory, epoch), &loss)?;
        Ok(())
    }

    pub fn list_losses(&self) -> BTreeMap<Epoch, AcceptedLoss> {
        self.losses.lock().clone()
    }

    pub fn count_ranges(&self) -> usize {
        self.losses.lock().values().map(|loss| loss.blocks.len()).sum()
    }

    pub fn contains_block(&self, block: (Epoch, Height)) -> bool {
        self.losses.lock().values().flat_map(|it| &it.blocks).any(|range| range.contains(&block))
    }

    /// The last of the consecutive lost blocks that follow `last_block`, or else `last_block`.
    pub fn skip_lost_blocks(&self, last_block: (Epoch, Height)) -> (Epoch, Height) {
        let (losses, mut next) = (self.losses.lock(), (last_block.0, last_block.1.next()));
        while let Some(range) =
            losses.values().flat_map(|it| &it.blocks).find(|it| it.contains(&next))
        {
            next = range.end;
        }
        (next.0, Height(next.1.0.saturating_sub(1)))
    }
}
