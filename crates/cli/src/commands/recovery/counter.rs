//! Finds a survivor's counter, which alone shows a wipe or a restore (R4).

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use nuvale_enclave::{Counter, read_counter};
use nuvale_node::fetch_counter;
use nuvale_types::EpochChain;

use crate::commands::node::NodeLocation;
use crate::output::print_progress;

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
             service, and otherwise leave it out, or pass --ignore-counter if its data directory was \
             neither wiped nor restored"
        )
    })
}
