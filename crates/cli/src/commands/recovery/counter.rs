//! Finds a survivor's counter, which alone shows a wipe or a restore (R4), and the blocks that a
//! crash of release 0.3.0 has kept from its log (S3).

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::read_key_file;
use nuvale_enclave::{Counter, read_owned_counter};
use nuvale_node::{MismatchError, fetch_counter};
use nuvale_types::EpochChain;

use crate::commands::node::NodeLocation;

/// Returns the counter and the attachments.
pub fn load_counter(
    location: &NodeLocation,
    enclave_socket: Option<&Path>,
    epochs: &EpochChain,
) -> anyhow::Result<(Counter, Vec<Vec<u8>>)> {
    let (directory, node_id) = (location.get_directory(), location.node_id);
    if let Some(socket) = enclave_socket {
        // The node may have activated keys of an epoch that its log has not reached.
        return match fetch_counter(socket, &directory, node_id, epochs) {
            Err(error) if error.is::<MismatchError>() => {
                let saved_epochs = read_epochs(directory.get_cluster_file())?;
                match saved_epochs.current().epoch() > epochs.current().epoch() {
                    true => fetch_counter(socket, &directory, node_id, &saved_epochs),
                    false => Err(error),
                }
            }
            result => result,
        };
    }
    ensure!(
        File::open(directory.get_enclave_key_file(node_id)).is_ok(),
        "its enclave belongs to another user, and may hold its last blocks: start it, and pass --enclave-socket"
    );
    let path = location.get_counter_directory()?;
    let key = read_key_file(directory.get_enclave_key_file(node_id))?.public_key();
    let counter = match read_owned_counter(&path, key, epochs.current().ledger_id()) {
        Err(error) if error.kind() == ErrorKind::InvalidData => bail!(
            "node {node_id} cannot use the counter in {path:?}, because {error}; repeat an interrupted \
             `nuvale keygen activate`, or leave the node out, or pass --ignore-counter if its data \
             directory was neither wiped nor restored"
        ),
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        counter => counter.with_context(|| format!("cannot read the counter in {path:?}"))?,
    };
    counter.with_context(|| {
        format!(
            "node {node_id} has no counter in {path:?}; pass --enclave-socket if its enclave is a \
             service, and otherwise leave it out, or pass --ignore-counter if its data directory was \
             neither wiped nor restored"
        )
    })
}
