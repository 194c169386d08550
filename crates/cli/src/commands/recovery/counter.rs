//! Finds a survivor's counter, which alone shows a wipe or a restore (R4), and the blocks that a
//! crash of release 0.3.0 has kept from its log (S3).

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, bail};
use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::read_key_file;
use nuvale_enclave::{Counter, read_owned_counter};
use nuvale_execution::Attachment;
use nuvale_node::{MismatchError, fetch_counter, has_unrecorded_restore};
use nuvale_recovery::UnprovedLog;
use nuvale_types::EpochChain;

use crate::commands::node::NodeLocation;

type StoredCounter = (Counter, Vec<Vec<u8>>);

/// Fails if the counter may exist but is unreachable. The inner error says why the node has none.
pub fn load_counter(
    location: &NodeLocation,
    enclave_socket: Option<&Path>,
    epochs: &EpochChain,
) -> anyhow::Result<(Result<Counter, UnprovedLog>, Vec<Attachment>)> {
    let stored = match enclave_socket {
        Some(socket) => Ok(fetch_from_enclave(location, socket, epochs)?),
        None => read_from_file(location, epochs)?,
    };
    let (mut counter, attachments) = match stored {
        Ok(stored) => stored,
        Err(cause) => return Ok((Err(UnprovedLog::Storage(cause)), Vec::new())),
    };
    let host_key_file = location.get_directory().get_host_key_file(location.node_id);
    counter.has_lost_state |=
        has_unrecorded_restore(&location.get_data_directory()?, &host_key_file, &counter)?;
    Ok((Ok(counter), Attachment::decode_all(&attachments)))
}

fn fetch_from_enclave(
    location: &NodeLocation,
    socket: &Path,
    epochs: &EpochChain,
) -> anyhow::Result<StoredCounter> {
    let (directory, node_id) = (location.get_directory(), location.node_id);
    // The node may have activated keys of an epoch that its log has not reached.
    match fetch_counter(socket, &directory, node_id, epochs) {
        Err(error) if error.is::<MismatchError>() => {
            let saved_epochs = read_epochs(directory.get_cluster_file())?;
            match saved_epochs.current().epoch() > epochs.current().epoch() {
                true => fetch_counter(socket, &directory, node_id, &saved_epochs),
                false => Err(error),
            }
        }
        result => result,
    }
}

fn read_from_file(
    location: &NodeLocation,
    epochs: &EpochChain,
) -> anyhow::Result<Result<StoredCounter, String>> {
    const SERVICE_ADVICE: &str = "if its enclave is a service, start it, and pass --enclave-socket";
    let key_file = location.get_directory().get_enclave_key_file(location.node_id);
    match File::open(&key_file) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Ok(Err(format!("it has no enclave key {key_file:?} ({SERVICE_ADVICE})")));
        }
        Err(error) => bail!("cannot read {key_file:?}: {error}; {SERVICE_ADVICE}"),
        Ok(_) => {}
    }
    let (path, key) = (location.get_counter_directory()?, read_key_file(key_file)?.public_key());
    let stored = match read_owned_counter(&path, key, epochs.current().ledger_id()) {
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            return Ok(Err(format!(
                "it cannot use the counter in {path:?}: {error} (repeat an interrupted `nuvale keygen activate`)"
            )));
        }
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        stored => stored.with_context(|| format!("cannot read the counter in {path:?}"))?,
    };
    Ok(stored.ok_or_else(|| format!("it has no counter in {path:?} ({SERVICE_ADVICE})")))
}
