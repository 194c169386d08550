//! `nuvale configuration`: shows and changes the nodes, keys and limits of a running ledger.

mod base64_field;
mod carried_blocks;
mod diff;
mod edits;
mod member_edits;
mod proposal;
mod text;

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use nuvale_api::epoch_file::{extend_epoch_file, get_epoch_file};
use nuvale_api::files::create_file;
use nuvale_client::Client;
use nuvale_types::{ConfigurationChange, ConfigurationRecord, EpochChain};

pub use self::diff::describe_quorums;
pub use self::edits::Edits;
pub use self::edits::parse_role;
pub use self::member_edits::parse_key;
pub use self::proposal::{Action, Proposal};
use crate::exit::ClassifyError;
use crate::key_option::KeyOption;
use crate::options::{ClientOptions, ClusterOption};
use crate::output::{print_bytes, print_line, print_progress};
use crate::runtime::block_on;
use crate::session::Session;

/// Show or change the nodes, keys and limits of the ledger
#[derive(clap::Args)]
#[command(after_help = "\
Example: replace node 3 with node 7, which is a standby node.
  nuvale configuration propose --replace 3=7 --output change.json
  nuvale configuration sign --key operators/0.key change.json      # each operator
  nuvale configuration merge change.json copy-1.json copy-2.json
  nuvale configuration submit change.json")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the configuration of the newest epoch, in the format of cluster.toml
    Show(ClientOptions),
    /// Save the proofs of all epochs beside cluster.toml, for nodes and clients on this machine
    ///
    /// On a node's machine, --key can be the node's host.key.
    Fetch(ClientOptions),
    /// Write a change of the newest configuration to a file, and print its diff
    Propose {
        /// The proposal file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        edits: Box<Edits>,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Verify a proposal offline, and print what it changes and who has signed
    Diff(ProposalOptions),
    /// Add an operator's signature to a proposal, offline
    Sign {
        /// The operator's key
        #[arg(long, env = "NUVALE_KEY", value_name = "KEY", hide_env_values = true)]
        key: KeyOption,
        #[command(flatten)]
        proposal: ProposalOptions,
    },
    /// Add the signatures in copies of a proposal to it, offline
    Merge {
        #[command(flatten)]
        proposal: ProposalOptions,
        /// Copies that other operators have signed
        #[arg(value_name = "COPY", required = true)]
        copies: Vec<PathBuf>,
    },
    /// Submit a change that a quorum has signed, and wait for its epoch
    Submit {
        /// The proposal file
        #[arg(value_name = "PROPOSAL")]
        path: PathBuf,
        /// Remove nodes only if this many copies of the whole ledger remain [default and minimum: max_faulty + 1]
        #[arg(long, value_name = "N")]
        min_history_copies: Option<usize>,
        #[command(flatten)]
        client: ClientOptions,
    },
}

#[derive(clap::Args)]
pub struct ProposalOptions {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// The proposal file
    #[arg(value_name = "PROPOSAL")]
    path: PathBuf,
}

impl ProposalOptions {
    /// Also returns the epochs that are saved or that the proposal proves.
    pub fn load(&self) -> anyhow::Result<(Proposal, EpochChain)> {
        let mut epochs = self.cluster.load_epochs()?;
        Ok((Proposal::read(&self.path, &mut epochs)?, epochs))
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Show(options) => block_on(show_configuration(&options)),
        Command::Fetch(options) => block_on(fetch_epochs(&options)),
        Command::Propose { output, edits, client } => {
            block_on(propose_change(&client, &edits, &output))
        }
        Command::Diff(options) => {
            let (proposal, _) = options.load()?;
            print_line(&proposal).and_then(|()| proposal.check_identities())
        }
        Command::Sign { key, proposal } => sign_proposal(&proposal, &key),
        Command::Merge { proposal, copies } => merge_proposals(&proposal, &copies),
        Command::Submit { path, min_history_copies, client } => {
            block_on(submit_change(&client, &path, min_history_copies))
        }
    }
}

/// Returns a client that knows the newest epoch of any node that answers.
async fn connect_client(options: &ClientOptions) -> anyhow::Result<Client> {
    let client = Session::open(options).await?.client;
    client.refresh_epochs().await?;
    client.get_status().await;
    Ok(client)
}

async fn fetch_epochs(options: &ClientOptions) -> anyhow::Result<()> {
    save_epochs(&options.cluster, &*Session::fetch_epochs(options).await?)
}

fn save_epochs(cluster: &ClusterOption, epochs: &EpochChain) -> anyhow::Result<()> {
    let (cluster_file, epoch) = (cluster.get_cluster_file(), epochs.current().epoch());
    let path = get_epoch_file(&cluster_file);
    extend_epoch_file(&path, epochs)?;
    print_progress(format_args!("saved the proofs up to epoch {epoch} in {}", path.display()));
    Ok(())
}

async fn show_configuration(options: &ClientOptions) -> anyhow::Result<()> {
    let committee = connect_client(options).await?.cluster().get_committee();
    print_bytes(text::format_configuration(&committee)?.as_bytes())
}

async fn propose_change(
    options: &ClientOptions,
    edits: &Edits,
    output: &Path,
) -> anyhow::Result<()> {
    let client = connect_client(options).await?;
    let current = &client.cluster().get_committee();
    let mut configuration = edits.apply(&client.cluster().get_epochs(), current)?;
    if current.is_activating_keyed_streams(&configuration) {
        configuration.keyed_streams =
            client.find_free_keyed_streams(configuration.keyed_streams).await?;
    }
    // C7: a skipped epoch may have had the ID. Nodes check every other reuse at `submit`.
    if configuration.members.iter().any(|member| current.get_member(member.id).is_err()) {
        client.fetch_skipped_epochs().await?;
    }
    let epochs = client.cluster().get_epochs();
    ensure!(configuration != *current.configuration(), "the proposal changes nothing");
    let action = Action::Change(Box::new(ConfigurationChange::new(current, configuration)));
    let proposal = Proposal::new(&epochs, action, Vec::new())?;
    proposal.create(output)?;
    print_line(proposal)
}

fn sign_proposal(options: &ProposalOptions, key: &KeyOption) -> anyhow::Result<()> {
    let (mut proposal, epochs) = options.load()?;
    let (epoch, newest_epoch) = (proposal.committee().epoch(), epochs.current().epoch());
    ensure!(epoch == newest_epoch, "the proposal ends epoch {epoch}, which has already ended");
    let signer = key.load_signer()?;
    block_on(proposal.sign(&signer))?;
    if let Action::Recovery(_) = proposal.action() {
        record_signed_plan(&proposal, key)?;
    }
    proposal.save(&options.path)?;
    print_line(proposal)
}

/// C5: nothing orders recovery plans, so an operator signs at most one for each epoch.
fn record_signed_plan(proposal: &Proposal, key: &KeyOption) -> anyhow::Result<()> {
    let (epoch, digest) =
        (proposal.committee().epoch(), proposal.action().compute_digest().to_string());
    let path = key.get_state_file(&format!("recovery-{epoch}"))?;
    match create_file(&path, 0o644, digest.as_bytes()) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => ensure!(
            fs::read_to_string(&path)? == digest,
            "this key has signed another recovery plan for epoch {epoch}, and two signed plans can \
             fork the ledger; delete {path:?} only after every signed copy of that plan is destroyed"
        ),
        result => result.with_context(|| format!("cannot create {path:?}"))?,
    }
    Ok(())
}

fn merge_proposals(options: &ProposalOptions, copies: &[PathBuf]) -> anyhow::Result<()> {
    let (mut proposal, mut epochs) = options.load()?;
    for path in copies {
        let copy = Proposal::read(path, &mut epochs)?;
        proposal.merge(&copy).with_context(|| format!("cannot merge {path:?}"))?;
    }
    proposal.save(&options.path)?;
    print_line(proposal.describe_signatures())
}

/// Repeating the command after an unknown outcome is safe.
async fn submit_change(
    options: &ClientOptions,
    path: &Path,
    min_history_copies: Option<usize>,
) -> anyhow::Result<()> {
    let proposal = Proposal::read(path, &mut options.cluster.load_epochs()?)?;
    let Action::Change(change) = proposal.action().clone() else {
        bail!("{path:?} is a recovery plan or a loss, which `nuvale recovery install` applies");
    };
    let record = ConfigurationRecord {
        change: *change,
        signatures: proposal.get_quorum_signatures()?.to_vec(),
    };
    let (key, next) = (options.key.load_signer()?.public_key(), &record.change);
    // The saved epochs may show already that this change has retired the key.
    let client = match proposal.committee().find_role(&key) {
        Some(_) => Session::load(options).or_usage_error()?.client,
        None => connect_client(options).await?,
    };
    if client.cluster().get_committee().epoch() < next.epoch {
        proposal.check_identities()?;
    }
    let result = client.change_configuration_with(&record, min_history_copies).await;
    let epochs = client.cluster().get_epochs();
    if let Ok(committee) = epochs.get_committee(next.epoch) {
        ensure!(
            *committee.configuration() == next.configuration,
            "another change has started epoch {}; propose this one again",
            next.epoch
        );
        if let Err(error) = save_epochs(&options.cluster, &epochs) {
            print_progress(format_args!("warning: cannot save the epoch proofs: {error:#}"));
        }
    }
    result?;
    let listed_ids = Vec::from_iter(next.configuration.iter_all_nodes().map(|node| node.id));
    let old_ids = proposal.committee().configuration().iter_all_nodes().map(|node| node.id);
    for node_id in old_ids.filter(|id| !listed_ids.contains(id)) {
        print_progress(format_args!(
            "keep the data of node {node_id}, its archive and its keys, unless `nuvale wipe` has erased it: \
             it may have the last intact copy of an entry"
        ));
    }
    let size = epochs.get_committee(next.epoch)?.genesis_block().checkpoint.size;
    print_line(format_args!("epoch {} started at position {size}", next.epoch))
}
