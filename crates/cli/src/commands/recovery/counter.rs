//! Compares a survivor's log with its enclave's counter, which alone shows a wipe or a restore (R4).

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};
use nuvale_consensus::lacks_last_vote;
use nuvale_enclave::{Counter, read_counter};
use nuvale_execution::Recovered;
use nuvale_node::fetch_counter;
use nuvale_types::EpochChain;

use crate::commands::node::NodeLocation;
use crate::output::print_progress;

const LOST_COUNTER_REMEDY: &str =
    "leave it out, or pass --ignore-counter if its data directory was neither wiped nor restored";

/// Returns `None` if there is no `enclave_socket` and the enclave belongs to another user.
pub fn find_counter(
    location: &NodeLocation,
    enclave_socket: Option<&Path>,
    epochs: &EpochChain,
) -> anyhow::Result<Option<Counter>> {
    let (directory, node_id) = (location.get_directory(), location.node_id);
    if let Some(socket) = enclave_socket {
        return fetch_counter(socket, &directory, node_id, epochs).map(Some);
    }
    if File::open(directory.get_enclave_key_file(node_id)).is_err() {
        print_progress(
            "warning: without --enclave-socket, a lost counter or a restored log goes unnoticed",
        );
        return Ok(None);
    }
    let path = location.get_counter_directory();
    let counter = match read_counter(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        counter => counter.with_context(|| format!("cannot read the counter in {path:?}"))?,
    };
    counter.map(Some).with_context(|| {
        format!(
            "node {node_id} has no counter in {path:?}; pass --enclave-socket if its enclave is a \
             service, and otherwise {LOST_COUNTER_REMEDY}"
        )
    })
}

/// A node that has lost state may have caught up, and still lack the last blocks that it voted for.
/// With its old keys it also could not vote for the new epoch's first commit (R3).
pub fn check_counter(counter: &Counter, recovered: &Recovered) -> anyhow::Result<()> {
    ensure!(
        !counter.has_lost_state,
        "its counter was lost or restored, and it has not voted since; {LOST_COUNTER_REMEDY}"
    );
    let (epoch, height) = recovered.state.get_epoch_and_height();
    ensure!(
        counter.epoch <= epoch && !lacks_last_vote(recovered, counter),
        "its log was wiped or restored: it certifies height {height} of epoch {epoch}, and lacks \
         what its enclave has signed up to view {} of epoch {}; leave it out",
        counter.view,
        counter.epoch
    );
    Ok(())
}
