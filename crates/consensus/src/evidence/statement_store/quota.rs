//! Bounds what one signer can make the store keep, in a way that padding cannot exploit.
//!
//! A statement on a block outside the log is charged to its signer's quota. Beyond the quota, each
//! slot that the ledger has reached is still reserved for one statement. One suffices, because a
//! second statement in the same slot is evidence.

use std::collections::BTreeMap;

use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{BlockId, Epoch, Height, View};

use super::StatementStore;
use super::map::{Key, Table};
use crate::evidence::inbox::MAX_PIPELINE_LEAD;
use crate::evidence::received::ReceivedStatement;
use crate::evidence::record::{Slot, StatementRecord};

/// Per epoch and signer, the weight that is kept of statements in any slot...
pub(in crate::evidence) const BASE_QUOTA: u64 = 1 << 18;
/// ...and what each view adds: more than an honest node signs for a view's discarded blocks.
pub(in crate::evidence) const QUOTA_PER_VIEW: u64 = 16 * PIPELINE_WINDOW;

/// The signer has exhausted its quota, and the statement has no reserved slot.
pub(super) struct QuotaExceeded;

/// The value of `Table::ViewHeights`.
type ViewHeights = (Height, Height);

fn get_heights_key(epoch: Epoch, view: View) -> Key {
    Key::new(Table::ViewHeights, &[epoch.0, view.0])
}

fn get_usage_key(record: &StatementRecord) -> Key {
    Key::new(Table::QuotaUsage, &[record.epoch.0, record.signed.node_id.0.into()])
}

impl StatementStore<'_> {
    /// The view and the committed height that the node has reached in `epoch`.
    fn get_reached_slot(&self, epoch: Epoch) -> Slot {
        let ending_proof = self.epochs.proofs().get(epoch.0 as usize);
        ending_proof.map_or((self.progress.view, self.progress.committed_height), |proof| {
            (proof.certificate.header.view, proof.certificate.header.height)
        })
    }

    fn get_usage(&self, record: &StatementRecord) -> u64 {
        self.tables.get_value(&get_usage_key(record)).unwrap_or(0)
    }

    pub(super) fn has_quota(&self, record: &StatementRecord) -> bool {
        let (view, _) = self.get_reached_slot(record.epoch);
        self.get_usage(record) < QUOTA_PER_VIEW.saturating_mul(view.0).saturating_add(BASE_QUOTA)
    }

    pub(super) fn charge_quota(&mut self, record: &StatementRecord) {
        let usage = self.get_usage(record) + record.get_weight() as u64;
        self.tables.insert_value(&get_usage_key(record), &usage);
        if !self.has_quota(record) {
            let (signer_id, epoch) = (record.signed.node_id, record.epoch);
            tracing::warn!(%signer_id, %epoch, usage, "the node now stores this signer's statements only for views and heights that the ledger has reached");
        }
    }

    /// A view has a slot for each of its committed blocks, each undecided one in the log, and `MAX_PIPELINE_LEAD` more.
    pub(super) fn has_reserved_slot(&mut self, record: &StatementRecord) -> bool {
        let StatementRecord { epoch, signed, .. } = *record;
        let (view, (reached_view, tip)) = (signed.statement.view(), self.get_reached_slot(epoch));
        if view > reached_view.next() || self.is_fork_proven(epoch, &signed) {
            return false;
        }
        let Some(block) = signed.statement.find_block() else { return true };
        let highest = if epoch == self.progress.epoch { self.logged_height } else { tip };
        if !(1..=highest.0 + MAX_PIPELINE_LEAD).contains(&block.height.0) {
            return false;
        }
        // Without a header, a slot counts as reached unless the recorded heights exclude it.
        let (epoch_key, key) =
            (Key::new(Table::ViewHeights, &[epoch.0]), get_heights_key(epoch, view));
        let later = self.tables.find_first::<ViewHeights>(key.get_end()..epoch_key.get_end());
        let earlier = self.tables.find_last::<ViewHeights>(epoch_key..key);
        let lowest_base = Height(block.height.0.saturating_sub(MAX_PIPELINE_LEAD));
        let mut find_committed_view =
            |height| self.find_committed_header(epoch, height).map(|header| header.view);
        earlier.is_none_or(|(_, (_, highest))| highest < block.height)
            && later.is_none_or(|(_, (lowest, _))| lowest > lowest_base)
            && find_committed_view(block.height).is_none_or(|committed| committed >= view)
            && find_committed_view(lowest_base).is_none_or(|committed| committed <= view)
    }

    /// Bounds the reserved slots while the archive is unreachable.
    pub(super) fn record_view_heights(&mut self, committed: &[ReceivedStatement]) {
        let mut views = BTreeMap::<_, ViewHeights>::new();
        let join_heights = |a: ViewHeights, b: ViewHeights| (a.0.min(b.0), a.1.max(b.1));
        for ReceivedStatement { record, .. } in committed {
            if let Some(BlockId { view, height, .. }) = record.signed.statement.find_block() {
                let heights = views.entry((record.epoch, view)).or_insert((height, height));
                *heights = join_heights(*heights, (height, height));
            }
        }
        for ((epoch, view), heights) in views {
            let key = get_heights_key(epoch, view);
            let stored = self.tables.get_value(&key);
            let joined = join_heights(heights, stored.unwrap_or(heights));
            if stored != Some(joined) {
                self.tables.insert_value(&key, &joined);
            }
        }
    }
}
