//! J6: the snapshots after those signed losses that are damage in this node's log, and no gap in it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_execution::JoinSnapshot;
use nuvale_storage::Ledger;
use nuvale_types::{Epoch, Height};
use parking_lot::Mutex;

use super::AcceptedLosses;

/// A repair can move the end of the damage.
const MAX_ENTRY_AGE: Duration = Duration::from_secs(15);
const MAX_CACHED_ENTRIES: usize = 16;
/// A derivation that waits for the archive occupies only one thread.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct CacheEntry {
    checked_at: Instant,
    /// With the block that follows it.
    snapshot: Option<((Epoch, Height), Arc<JoinSnapshot>)>,
}

#[derive(Default)]
pub struct DerivedSnapshots {
    /// By the lost block that a peer has named.
    entries: Mutex<BTreeMap<(Epoch, Height), CacheEntry>>,
    derivation_lock: Mutex<()>,
}

impl DerivedSnapshots {
    /// Returns `None` unless `block` is in a signed loss, and is damaged here. It reads the disk and the
    /// archive. That may outlast the peer's timeout, so a later call gets the result.
    pub fn derive_snapshot(
        &self,
        ledger: &Ledger,
        losses: &AcceptedLosses,
        block: (Epoch, Height),
    ) -> Option<Arc<JoinSnapshot>> {
        losses.contains_block(block).then_some(())?;
        let guard = self.derivation_lock.try_lock_for(LOCK_TIMEOUT);
        let entry = self.entries.lock().get(&block).cloned();
        let is_recent = entry.as_ref().is_some_and(|it| it.checked_at.elapsed() < MAX_ENTRY_AGE);
        let cached = entry.and_then(|entry| entry.snapshot);
        if guard.is_none() || is_recent {
            return cached.unzip().1;
        }
        let (epoch, height) = losses.skip_lost_blocks(block);
        let next_block = ledger.find_block_after_damage(block, (epoch, height.next()));
        let snapshot = cached.filter(|it| Some(it.0) == next_block).or_else(|| {
            let snapshot = ledger.derive_snapshot_before(next_block?).inspect_err(
                |error| tracing::warn!(%error, "cannot derive a snapshot after the lost blocks"),
            );
            next_block.zip(snapshot.ok().map(Arc::new))
        });
        let mut entries = self.entries.lock();
        entries
            .insert(block, CacheEntry { checked_at: Instant::now(), snapshot: snapshot.clone() });
        if entries.len() > MAX_CACHED_ENTRIES {
            let oldest_time = entries.values().map(|entry| entry.checked_at).min();
            entries.retain(|_, entry| Some(entry.checked_at) > oldest_time);
        }
        snapshot.unzip().1
    }
}
