//! J6: the members that may have a key in a signed loss. Finding them can take the archive, so they are saved.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use nuvale_execution::SnapshotId;
use nuvale_types::StreamKey;

use super::state::LostKeys;
use crate::envelope::FileKind;
use crate::ledger::{Holding, Ledger};
use crate::{StorageError, file};

const FILE_NAME: &str = "lost-keys.list";
const FILE_KIND: FileKind = FileKind::new(b"NUVALLKY", 1);

/// Returns `None` unless the file is intact, is of the signed losses `loss_ids`, and has each of `losses`.
fn read_lost_keys(
    path: &Path,
    loss_ids: &[SnapshotId],
    losses: &[Range<u64>],
) -> Option<Vec<LostKeys>> {
    let bytes = file::read_envelope_file(path).ok()?;
    let (saved_ids, mut lost_keys): (Vec<SnapshotId>, Vec<LostKeys>) =
        FILE_KIND.decode(&bytes, path).ok()??;
    lost_keys.retain(|it| losses.contains(&it.positions));
    (saved_ids.iter().all(|id| loss_ids.contains(id)) && lost_keys.len() == losses.len())
        .then_some(lost_keys)
}

impl Ledger {
    /// J6: finds the members that may have a key in each signed loss. The others' lookups ignore that gap.
    pub(super) fn update_lost_keys(&self) -> Result<(), StorageError> {
        if self.get_lost_ranges().get_blocks().is_empty() {
            return Ok(());
        }
        let start = self.get_retention_start();
        let mut losses = self.get_holdings().list_positions(Holding::AcceptedLoss);
        losses.retain(|positions| positions.end > start);
        if self.keys.tables.read().lost_keys.iter().map(|it| &it.positions).eq(&losses) {
            return Ok(());
        }
        let (path, loss_ids) = (self.keys.directory.join(FILE_NAME), self.list_loss_ids());
        if let Some(lost_keys) = read_lost_keys(&path, &loss_ids, &losses) {
            self.keys.tables.write().lost_keys = lost_keys;
            return Ok(());
        }
        // The log may still lack the entries that confirm a stream's length after the loss.
        if self.get_holdings().contains_holding(Holding::Missing) {
            return Ok(());
        }
        let (streams, mut lost_keys) = (self.list_keyed_streams(), Vec::new());
        for positions in losses {
            let mut member_ids = BTreeSet::new();
            for &stream in &streams {
                if self.may_have_entry(stream, &positions)? {
                    member_ids.insert(stream.member_id);
                }
            }
            lost_keys.push(LostKeys { positions, member_ids });
        }
        let bytes = FILE_KIND.encode(&(loss_ids, &lost_keys));
        let result = file::create_directory(&self.keys.directory)
            .and_then(|()| file::write_atomically(&path, &bytes));
        self.keys.tables.write().lost_keys = lost_keys;
        result
            .inspect_err(|error| tracing::warn!(%error, "cannot save the members of a signed loss"))
    }

    fn list_loss_ids(&self) -> Vec<SnapshotId> {
        self.get_lost_ranges().get_ranges().iter().map(|range| range.resume).collect()
    }

    /// False if `stream` has equal lengths on both sides of the gap `positions`. A part of the log between two gaps
    /// confirms only the lengths of the streams with an entry there, so the next part may have to.
    fn may_have_entry(
        &self,
        stream: StreamKey,
        positions: &Range<u64>,
    ) -> Result<bool, StorageError> {
        let gaps =
            self.iter_stores().filter_map(|it| Some(it.history.as_ref()?.get_gap().positions));
        let sizes = gaps.chain([positions.clone(), 0..0]).flat_map(|it| [it.start, it.end]);
        let sizes = BTreeSet::from_iter(sizes);
        let count_entries = |size: &u64| match self.get_reader().count_stream_entries(stream, *size)
        {
            Err(StorageError::MissingHistory) => None,
            count => Some(count),
        };
        let before = sizes.range(..=positions.start).rev().find_map(count_entries).transpose()?;
        let after = sizes.range(positions.end..).find_map(count_entries).transpose()?;
        Ok(before.is_none() || before != after)
    }
}
