//! Replaces a stopped node's state with an old or empty copy.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::ensure;
use nuvale_types::NodeId;
use tempfile::TempDir;

use super::LocalCluster;

/// One of the two directories that hold a node's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatePart {
    Data,
    Counter,
}

impl StatePart {
    pub const ALL: [Self; 2] = [Self::Data, Self::Counter];
}

/// A copy of some parts of one node's state.
pub struct StateBackup {
    node_id: NodeId,
    copies: Vec<(StatePart, TempDir)>,
}

impl LocalCluster {
    pub fn get_state_path(&self, node_id: NodeId, part: StatePart) -> PathBuf {
        let state_directory = self.state_directory.as_deref();
        match part {
            StatePart::Data => self.directory.get_data_directory(node_id, state_directory),
            StatePart::Counter => self.directory.get_counter_directory(node_id, state_directory),
        }
        .expect("`open` has read the record of the state directory")
    }

    /// Deletes `parts` of a stopped node's state.
    pub fn wipe_state(&self, node_id: NodeId, parts: &[StatePart]) -> anyhow::Result<()> {
        for &part in parts {
            fs::remove_dir_all(self.get_stopped_state_path(node_id, part)?)?;
        }
        Ok(())
    }

    /// Copies `parts` of a stopped node's state.
    pub fn back_up_state(
        &self,
        node_id: NodeId,
        parts: &[StatePart],
    ) -> anyhow::Result<StateBackup> {
        let copy_part = |&part| {
            let copy = TempDir::new_in(self.directory.path())?;
            copy_directory(&self.get_stopped_state_path(node_id, part)?, copy.path())?;
            Ok((part, copy))
        };
        let copies = parts.iter().map(copy_part).collect::<anyhow::Result<_>>()?;
        Ok(StateBackup { node_id, copies })
    }

    /// Replaces the parts of a stopped node's state that `backup` holds.
    pub fn roll_back_state(&self, backup: &StateBackup) -> anyhow::Result<()> {
        for (part, copy) in &backup.copies {
            self.wipe_state(backup.node_id, &[*part])?;
            copy_directory(copy.path(), &self.get_state_path(backup.node_id, *part))?;
        }
        Ok(())
    }

    fn get_stopped_state_path(&self, node_id: NodeId, part: StatePart) -> anyhow::Result<PathBuf> {
        ensure!(!self.processes.contains_key(&node_id), "node {node_id} is running");
        Ok(self.get_state_path(node_id, part))
    }
}

/// Copies directories and regular files, and skips sockets.
/// Copies the files and directories under `source`.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (file_type, target) = (entry.file_type()?, destination.join(entry.file_name()));
        if file_type.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else if file_type.is_file() {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
