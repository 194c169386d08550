//! `nuvale keygen`: creates one party's secret keys on its own machine.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, fchown, lchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::{
    check_exists, generate_key, read_key_file, rename_durably, sync_parent, sync_path,
    write_key_file,
};
use nuvale_node::{get_last_restore_file, get_restore_marker_file};
use nuvale_types::{
    AuditorId, ClientIdentity, Epoch, Member, MemberId, NodeIdentity, OperatorId, PublicKey,
    validate_new_address,
};

use super::node::NodeLocation;
use crate::exit::ClassifyError;
use crate::key_option::KeyOption;
use crate::output::{print_bytes, print_progress};
use crate::public_part::PublicPart;

/// Create the secret keys of one party, and print their public part
#[derive(clap::Args)]
#[command(after_help = "\
Never overwrites a key. Give the printed part to `nuvale genesis` or `nuvale configuration propose`.

Examples:
  nuvale keygen member --id 400 --key bank.key > member-400.toml
  nuvale keygen node --cluster-dir ledger --node 7 \\
    --peer-address 10.0.3.7:7400 --client-address 10.0.3.7:7401 > node-7.toml")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a node's host key, enclave key and counter
    Node(NodeArguments),
    /// Create a member's key
    Member(MemberArguments),
    /// Create an auditor's key
    Auditor(ClientArguments),
    /// Create an operator's key
    Operator(ClientArguments),
    /// Create the next keys of an existing node, which keeps using its current ones
    Rotate(NodeLocation),
    /// Switch a stopped node to the keys from `rotate`, once the configuration lists them
    Activate(NodeLocation),
}

#[derive(clap::Args)]
struct NodeArguments {
    #[command(flatten)]
    location: NodeLocation,
    /// Where other nodes reach this one
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    peer_address: String,
    /// Where clients reach this node. Metrics use the next port, on loopback
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    client_address: String,
}

#[derive(clap::Args)]
struct ClientArguments {
    /// The party's ID
    #[arg(long, value_name = "N")]
    id: u32,
    /// The key file to create, or the pkcs11: URI of a key pair, which is generated unless the token has it
    #[arg(long, value_name = "KEY")]
    key: KeyOption,
}

#[derive(clap::Args)]
struct MemberArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The member's name, such as its BIC, which proposals and `nuvale verify` show
    #[arg(long)]
    name: Option<String>,
}

fn parse_address(address: &str) -> anyhow::Result<String> {
    validate_new_address(address)?;
    Ok(address.to_owned())
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut part = PublicPart::default();
    match arguments.command {
        Command::Node(arguments) => part.nodes.push(create_node(arguments)?),
        Command::Member(MemberArguments { client, name }) => {
            let ClientIdentity { id, key } = client.create_identity(MemberId)?;
            part.members.push(Member { name, ..Member::new(id, key) });
        }
        Command::Auditor(client) => part.auditors.push(client.create_identity(AuditorId)?),
        Command::Operator(client) => part.operators.push(client.create_identity(OperatorId)?),
        Command::Rotate(location) => part.nodes.push(create_next_keys(&location)?),
        Command::Activate(location) => return activate_next_keys(&location),
    }
    print_bytes(toml::to_string(&part)?.as_bytes())
}

impl ClientArguments {
    fn create_identity<Id>(&self, to_id: fn(u32) -> Id) -> anyhow::Result<ClientIdentity<Id>> {
        Ok(ClientIdentity { id: to_id(self.id), key: self.key.create_key()? })
    }
}

fn create_key(path: &Path) -> anyhow::Result<PublicKey> {
    let key = generate_key();
    write_key_file(path, &key).context("cannot create the key").or_usage_error()?;
    Ok(key.public_key())
}

/// The files of the host key and the enclave key.
fn get_key_files(location: &NodeLocation) -> [PathBuf; 2] {
    let (directory, node_id) = (location.get_directory(), location.node_id);
    [directory.get_host_key_file(node_id), directory.get_enclave_key_file(node_id)]
}

fn get_next_key_files(location: &NodeLocation) -> [PathBuf; 2] {
    get_key_files(location).map(|path| path.with_added_extension("next"))
}

fn create_node(arguments: NodeArguments) -> anyhow::Result<NodeIdentity> {
    let NodeArguments { location, peer_address, client_address } = arguments;
    let [host_file, enclave_file] = get_key_files(&location);
    let (host_key, enclave_key) = (create_key(&host_file)?, create_key(&enclave_file)?);
    // R2: only a key that has never signed gets a fresh counter.
    nuvale_enclave::create_counter(&location.get_counter_directory()?, enclave_key)
        .context("cannot create the counter")?;
    Ok(NodeIdentity { id: location.node_id, peer_address, client_address, enclave_key, host_key })
}

fn load_identity(location: &NodeLocation) -> anyhow::Result<NodeIdentity> {
    let epochs = read_epochs(location.get_directory().get_cluster_file()).or_usage_error()?;
    let (committee, node_id) = (epochs.current(), location.node_id);
    let identity = committee.find_node(node_id).cloned().with_context(|| {
        let epoch = committee.epoch();
        format!(
            "epoch {epoch} has no node {node_id}; `nuvale configuration fetch` gets newer epochs"
        )
    });
    identity.or_usage_error()
}

/// Repeating the command prints the same keys.
fn create_next_keys(location: &NodeLocation) -> anyhow::Result<NodeIdentity> {
    let identity = load_identity(location)?;
    let [host_key, enclave_key] =
        get_next_key_files(location).map(|path| match check_exists(&path)? {
            true => Ok(read_key_file(path)?.public_key()),
            false => create_key(&path),
        });
    Ok(NodeIdentity { host_key: host_key?, enclave_key: enclave_key?, ..identity })
}

/// For keys that are active already. Their counter may still be a retired key's, because an earlier release
/// replaced it last, or because an earlier run had another `--state-dir`.
fn complete_activation(location: &NodeLocation, enclave_file: &Path) -> anyhow::Result<()> {
    let (key, node_id) =
        (read_key_file(enclave_file).or_usage_error()?.public_key(), location.node_id);
    let epochs = read_epochs(location.get_directory().get_cluster_file()).or_usage_error()?;
    let mut keys: Vec<_> = (0..=epochs.current().epoch().0)
        .filter_map(|epoch| {
            Some(epochs.get_committee(Epoch(epoch)).ok()?.find_node(node_id)?.enclave_key)
        })
        .collect();
    keys.dedup();
    if keys.pop() != Some(key) || keys.is_empty() {
        let error = anyhow!("node {node_id} has no next key, which `nuvale keygen rotate` creates");
        return Err(error).or_usage_error();
    }
    let has_adopted = nuvale_enclave::adopt_counter(&location.get_counter_directory()?, key, &keys)
        .with_context(|| {
            format!("cannot check the counter of node {node_id}, which must be stopped")
        })?;
    let counter = if has_adopted { "a counter with lost state" } else { "their counter" };
    print_progress(format_args!("node {node_id} has its new keys and {counter}"));
    Ok(())
}

/// Can be repeated after a crash, because the enclave key is replaced last.
fn activate_next_keys(location: &NodeLocation) -> anyhow::Result<()> {
    let ([host_file, enclave_file], node_id) = (get_key_files(location), location.node_id);
    let [next_host_file, next_enclave_file] = get_next_key_files(location);
    if !check_exists(&next_enclave_file)? {
        return complete_activation(location, &enclave_file);
    }
    let next_key = read_key_file(&next_enclave_file)
        .context("cannot load the next key, which `nuvale keygen rotate` creates")
        .or_usage_error()?;
    let identity = load_identity(location)?;
    let is_listed_host_key = |path: &Path| {
        anyhow::Ok(check_exists(path)? && read_key_file(path)?.public_key() == identity.host_key)
    };
    // A `rotate` after an interrupted activation creates a next host key that is not listed.
    let replaces_host_key = is_listed_host_key(&next_host_file)?;
    ensure!(
        identity.enclave_key == next_key.public_key()
            && (replaces_host_key || is_listed_host_key(&host_file)?),
        "the newest known configuration does not list the next keys of node {node_id}; submit the \
         change, then run `nuvale configuration fetch`"
    );
    for data_directory in list_data_directories(location)? {
        remove_outdated_restore_marker(&data_directory, &next_enclave_file)?;
        repeat_restore_declaration(&data_directory, &next_enclave_file)?;
    }
    let counter_directory = std::path::absolute(location.get_counter_directory()?)?;
    let existing_directory = counter_directory.ancestors().find(|path| path.exists());
    let replace_keys = || {
        existing_directory.map_or(Ok(()), |it| inherit_owner(&counter_directory, it))?;
        copy_ownership(&enclave_file, &next_enclave_file)?;
        if replaces_host_key {
            copy_ownership(&host_file, &next_host_file)?;
            fs::rename(&next_host_file, &host_file)?;
        }
        rename_durably(&next_enclave_file, &enclave_file)
    };
    let is_fresh =
        nuvale_enclave::reset_counter(&counter_directory, next_key.public_key(), replace_keys)
            .with_context(|| {
                format!("cannot replace the keys of node {node_id}, which must be stopped")
            })?;
    let counter = if is_fresh { "a fresh counter" } else { "their counter" };
    print_progress(format_args!("node {node_id} has its new keys and {counter}"));
    Ok(())
}

/// The systemd units keep the counter under `S-enclave`, and the data directory under `S`.
fn list_data_directories(location: &NodeLocation) -> anyhow::Result<Vec<PathBuf>> {
    let mut directories = vec![location.get_data_directory()?];
    if let Some(path) = &location.state_directory
        && let Some(name) = path.file_name().and_then(|it| it.to_str()?.strip_suffix("-enclave"))
        && !check_exists(&directories[0])?
    {
        let state_directory = path.with_file_name(name);
        directories.push(
            location
                .get_directory()
                .get_data_directory(location.node_id, Some(&state_directory))?,
        );
    }
    Ok(directories)
}

/// R2: a restore that precedes the creation of the next key has lost no state of that key. An older key
/// may have signed between the snapshot and the restore, so its marker stays.
fn remove_outdated_restore_marker(
    data_directory: &Path,
    next_key_file: &Path,
) -> anyhow::Result<()> {
    let marker_file = get_restore_marker_file(data_directory);
    if !check_exists(&marker_file)? {
        return Ok(());
    }
    let remove_marker = || {
        if fs::metadata(&marker_file)?.modified()? >= fs::metadata(next_key_file)?.modified()? {
            print_progress(format_args!(
                "{marker_file:?} is newer than the next keys, so they start with lost state"
            ));
            return Ok(());
        }
        fs::remove_file(&marker_file)?;
        sync_parent(&marker_file)
    };
    remove_marker().with_context(|| format!("cannot remove {marker_file:?}"))
}

/// R2: a start with the old keys has recorded the restore only in the counter that is being replaced.
fn repeat_restore_declaration(data_directory: &Path, next_key_file: &Path) -> anyhow::Result<()> {
    let path = get_last_restore_file(data_directory);
    let marker_file = get_restore_marker_file(data_directory);
    if !check_exists(&path)? || check_exists(&marker_file)? {
        return Ok(());
    }
    rename_durably(&path, &marker_file).with_context(|| format!("cannot rename {path:?}"))?;
    remove_outdated_restore_marker(data_directory, next_key_file)
}

/// Gives the counter and the directories that root has created below `existing_directory` to its owner,
/// who is the enclave's user.
fn inherit_owner(counter_directory: &Path, existing_directory: &Path) -> io::Result<()> {
    let owner = fs::metadata(existing_directory)?;
    let files: Vec<_> =
        fs::read_dir(counter_directory)?.map(|it| Ok(it?.path())).collect::<io::Result<_>>()?;
    let directories = counter_directory.ancestors().take_while(|path| *path != existing_directory);
    for path in files.iter().map(PathBuf::as_path).chain(directories) {
        if owner.uid() != 0 && fs::symlink_metadata(path)?.uid() == 0 {
            lchown(path, Some(owner.uid()), Some(owner.gid()))?;
            sync_path(path)?;
        }
    }
    Ok(())
}

/// Gives a next key that root has created the owner and the mode of the key that it replaces, if any.
fn copy_ownership(key_file: &Path, next_key_file: &Path) -> io::Result<()> {
    let next_key = fs::File::open(next_key_file)?;
    match fs::metadata(key_file) {
        Ok(key) if next_key.metadata()?.uid() == 0 && (key.uid(), key.gid()) != (0, 0) => {
            fchown(&next_key, Some(key.uid()), Some(key.gid()))?;
            next_key.set_permissions(key.permissions())?;
            next_key.sync_all()
        }
        _ => Ok(()),
    }
}
