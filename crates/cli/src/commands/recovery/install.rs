//! `nuvale recovery install`: saves a signed plan where the nodes of this machine read it (C5).

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use nuvale_api::epoch_file::{get_epoch_file, get_planned_snapshot_file, get_recovery_block_file};
use nuvale_api::files::{
    ClusterDirectory, replace_file_with_mode, replace_public_file, replace_public_json_file,
};
use nuvale_execution::FullBlock;
use nuvale_node::get_installed_loss_file;
use nuvale_types::encoding::encode;
use nuvale_types::{Configuration, Epoch};

use crate::commands::configuration::{Action, Proposal, ProposalOptions};
use crate::output::{print_line, print_progress};

pub fn install_plan(options: &ProposalOptions) -> anyhow::Result<()> {
    let (proposal, known_epochs) = options.load()?;
    if let Action::Loss(_) = proposal.action() {
        install_loss(&proposal, &options.cluster.get_cluster_file())?;
        return print_line(
            "saved the loss: the nodes of this machine read it, and send it to the others",
        );
    }
    let Action::Recovery(plan) = proposal.action() else {
        bail!("the proposal is an ordinary change, which `nuvale configuration submit` applies");
    };
    let proof = plan.build_proof(proposal.committee(), proposal.get_quorum_signatures()?)?;
    // An epoch can have several proofs. The carried blocks lead to those of the plan, so these
    // replace the saved ones.
    let mut epochs = proposal.epochs().clone();
    for proof in [Arc::new(proof)].iter().chain(known_epochs.proofs()) {
        epochs.extend(proof.clone()).context(
            "the plan drops an epoch of this machine's cluster.epochs.json; if the operators intend \
             that, keep that file under another name for the audit, and install the plan again",
        )?;
    }
    let cluster_file = options.cluster.get_cluster_file();
    install_loss(&proposal, &cluster_file)?;
    // C6: an empty list shows a node that the plan has dropped no block below its own.
    if !proposal.carried_blocks().is_empty()
        || epochs.find_unproved_tail(plan.header.epoch).is_some()
    {
        let next = &plan.record.change;
        save_blocks(
            &cluster_file,
            plan.header.epoch,
            proposal.carried_blocks(),
            &next.configuration,
        )?;
    }
    match proposal.find_signed_snapshot() {
        Some(snapshot) => replace_public_json_file(
            &get_planned_snapshot_file(&cluster_file, plan.header.epoch),
            snapshot,
        )?,
        None => print_progress(
            "no quorum has signed the plan's snapshot: new nodes will copy the ledger before they vote",
        ),
    }
    let epoch_file = get_epoch_file(&cluster_file);
    replace_public_json_file(&epoch_file, &epochs.proofs())?;
    print_progress(format_args!("saved the plan's proof in {}", epoch_file.display()));
    let (epoch, size) = (plan.record.change.epoch, plan.header.checkpoint.size);
    print_line(format_args!("epoch {epoch} starts at position {size}, once the nodes are started"))
}

fn install_loss(proposal: &Proposal, cluster_file: &Path) -> anyhow::Result<()> {
    let Some(loss) = proposal.find_signed_loss()? else { return Ok(()) };
    let path = get_installed_loss_file(cluster_file, loss.declaration.compute_digest());
    replace_public_file(&path, &encode(loss))
        .with_context(|| format!("cannot save the signed loss in {path:?}"))
}

/// The blocks have payloads, so only the user who owns this machine's host key may read the file.
fn save_blocks(
    cluster_file: &Path,
    epoch: Epoch,
    blocks: &[Arc<FullBlock>],
    configuration: &Configuration,
) -> anyhow::Result<()> {
    let path = get_recovery_block_file(cluster_file, epoch);
    let directory = ClusterDirectory::new(cluster_file.with_file_name("."));
    let mut key_files =
        configuration.iter_all_nodes().map(|node| directory.get_host_key_file(node.id));
    let owner = key_files.find_map(|key_file| fs::metadata(key_file).ok()).map(|key| key.uid());
    replace_file_with_mode(&path, 0o600, &encode(&blocks))
        .and_then(|()| chown(&path, owner, None))
        .with_context(|| format!("cannot save the plan's blocks in {path:?}"))
}
