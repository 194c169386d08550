//! Options that several subcommands share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::ClusterDirectory;
use nuvale_types::{EpochChain, NodeId};

use crate::exit::ClassifyError;
use crate::key_option::KeyOption;

#[derive(clap::Args)]
pub struct ClusterDirectoryOption {
    /// The directory that holds cluster.toml and the keys
    #[arg(long = "cluster-dir", value_name = "D")]
    cluster_directory: PathBuf,
}

impl ClusterDirectoryOption {
    pub fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(&self.cluster_directory)
    }
}

#[derive(clap::Args)]
pub struct ClusterOption {
    /// The genesis configuration: cluster.toml, or the directory that holds it
    #[arg(long, env = "NUVALE_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
}

impl ClusterOption {
    pub fn get_cluster_file(&self) -> PathBuf {
        match self.cluster.is_dir() {
            true => ClusterDirectory::new(&self.cluster).get_cluster_file(),
            false => self.cluster.clone(),
        }
    }

    /// The genesis, and the later epochs that are saved beside it.
    pub fn load_epochs(&self) -> anyhow::Result<EpochChain> {
        read_epochs(self.get_cluster_file())
            .context("cannot load the cluster file")
            .or_usage_error()
    }
}

#[derive(clap::Args)]
pub struct TimeoutOption {
    /// The limit for each request or entry, retries included, such as 500ms or 2m
    #[arg(long = "timeout", default_value = "10s", value_parser = parse_timeout)]
    pub duration: Duration,
}

/// A number without a unit is in seconds.
fn parse_timeout(text: &str) -> anyhow::Result<Duration> {
    let timeout = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(&text.to_lowercase())?,
    };
    anyhow::ensure!(!timeout.is_zero(), "the timeout must be above 0");
    Ok(timeout)
}

/// The input of [`crate::session::Session::open`].
#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ClientOptions {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// The key of a member, auditor or operator, such as members/0.key or a pkcs11: URI
    #[arg(long, env = "NUVALE_KEY", value_name = "KEY", hide_env_values = true)]
    pub key: KeyOption,
    /// Append to and read from this node, and retry it until the timeout; other nodes confirm unproved answers
    #[arg(long, value_name = "I")]
    pub node: Option<NodeId>,
    #[command(flatten)]
    pub timeout: TimeoutOption,
    /// Where the highest verified checkpoint persists [default: the key's path and .checkpoint, or for a URI in ~/.local/state/nuvale]
    #[arg(long, env = "NUVALE_CHECKPOINT_FILE", value_name = "FILE")]
    checkpoint_file: Option<PathBuf>,
}

impl ClientOptions {
    pub fn get_checkpoint_path(&self) -> anyhow::Result<PathBuf> {
        self.checkpoint_file.clone().map_or_else(|| self.key.get_state_file("checkpoint"), Ok)
    }
}
