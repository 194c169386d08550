//! `nuvale block`.

use anyhow::{Context, ensure};
use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::replace_public_file;
use nuvale_node::{format_blocked_keys, get_blocked_key_file, read_blocked_keys};
use nuvale_types::{Digest, NodeId};

use super::configuration::{parse_key, parse_role};
use crate::commands::service_user::check_node_access;
use crate::exit::ClassifyError;
use crate::options::ClusterDirectoryOption;
use crate::output::{print_line, print_progress};

/// Make one node refuse a client's key within a second, without a quorum
///
/// Run it on the node's machine. The other nodes still serve the key, until their operators block it too or
/// a configuration change suspends it. Prints the keys that the node blocks.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  nuvale block --cluster-dir /etc/nuvale --node 3 member:17")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterDirectoryOption,
    /// The node's ID
    #[arg(long = "node", value_name = "I")]
    node_id: NodeId,
    /// Serve these keys again
    #[arg(long)]
    undo: bool,
    /// A public key in hexadecimal, or a party such as member:17 for its keys in the newest saved epoch
    #[arg(value_name = "KEY|ROLE:ID")]
    targets: Vec<String>,
}

pub fn run(Arguments { cluster, node_id, undo, targets }: &Arguments) -> anyhow::Result<()> {
    let directory = cluster.get_directory();
    let path = get_blocked_key_file(&directory, *node_id);
    let node_directory = path.parent().expect("the file is in the node's directory");
    let lock_file = std::fs::File::open(node_directory).and_then(|file| file.lock().map(|()| file));
    let _lock_file = lock_file
        .with_context(|| format!("cannot open {node_directory:?}; check --node"))
        .or_usage_error()?;
    let mut keys = read_blocked_keys(&path).or_usage_error()?;
    let list_keys = |target: &str| -> anyhow::Result<Vec<Digest>> {
        if !target.contains(':') {
            return Ok(vec![parse_key(target)?.into()]);
        }
        let (role, epochs) = (parse_role(target)?, read_epochs(directory.get_cluster_file())?);
        let (epoch, clients) =
            (epochs.current().epoch(), epochs.current().configuration().iter_clients());
        let keys = Vec::from_iter(clients.filter(|it| it.0 == role).map(|it| Digest::from(*it.1)));
        ensure!(
            !keys.is_empty(),
            "epoch {epoch} has no {target}; `nuvale configuration fetch` gets newer epochs"
        );
        print_progress(format_args!(
            "using the keys of {target} in epoch {epoch}; if it has newer ones, run `nuvale configuration fetch` and repeat this"
        ));
        Ok(keys)
    };
    for target in targets {
        for key in list_keys(target).or_usage_error()? {
            _ = if *undo { keys.remove(&key) } else { keys.insert(key) };
        }
    }
    if !targets.is_empty() {
        replace_public_file(&path, format_blocked_keys(&keys).as_bytes())
            .with_context(|| format!("cannot write {path:?}"))?;
    }
    if path.exists() {
        check_node_access(&directory.get_host_key_file(*node_id), &path)
            .context("the node does not apply the file, and cannot restart until it can read it")?;
    }
    keys.iter().try_for_each(print_line)
}
