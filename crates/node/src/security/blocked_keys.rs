//! The keys whose calls this node refuses, by its operator's decision alone.
//!
//! They are in a file and not behind a call, so that a stolen operator key cannot block anybody.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use nuvale_api::files::{ClusterDirectory, FileError, FileErrorCause, read_public_toml_file};
use nuvale_types::{Digest, NodeId, PublicKey};
use parking_lot::RwLock;
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BlockedKeyFile {
    #[serde(default)]
    keys: BTreeSet<Digest>,
}

pub fn get_blocked_key_file(directory: &ClusterDirectory, node_id: NodeId) -> PathBuf {
    directory.get_host_key_file(node_id).with_file_name("blocked-keys.toml")
}

/// A missing file blocks no key.
pub fn read_blocked_keys(path: &Path) -> anyhow::Result<BTreeSet<Digest>> {
    match read_public_toml_file(path) {
        Ok(BlockedKeyFile { keys }) => Ok(keys),
        Err(FileError { cause: FileErrorCause::Io(cause), .. })
            if cause.kind() == ErrorKind::NotFound =>
        {
            Ok(BTreeSet::new())
        }
        Err(error) => Err(error).context("cannot load the blocked keys"),
    }
}

pub fn format_blocked_keys(keys: &BTreeSet<Digest>) -> String {
    let lines = String::from_iter(keys.iter().map(|key| format!("    \"{key}\",\n")));
    format!("# This node refuses these keys: see `nuvale block --help`.\nkeys = [\n{lines}]\n")
}

#[derive(Default)]
pub struct BlockedKeys {
    /// Spares each call the lock.
    has_keys: AtomicBool,
    keys: RwLock<BTreeSet<Digest>>,
}

impl BlockedKeys {
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.has_keys.load(Ordering::Acquire) && self.keys.read().contains(&Digest::from(*key))
    }

    /// Returns each key that has changed, with whether it is blocked now.
    pub(super) fn replace_keys(&self, keys: BTreeSet<Digest>) -> Vec<(Digest, bool)> {
        let mut current = self.keys.write();
        let changes =
            current.symmetric_difference(&keys).map(|key| (*key, keys.contains(key))).collect();
        self.has_keys.store(!keys.is_empty(), Ordering::Release);
        *current = keys;
        changes
    }
}
