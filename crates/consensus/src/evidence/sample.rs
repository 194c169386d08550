//! Selects the committed statements that stand in for all others of their signer and view.

use std::collections::BTreeMap;

use nuvale_types::limits::MAX_EVIDENCE_HEADERS;
use nuvale_types::{Epoch, SignedStatement};

use super::record::{StatementRecord, get_kind, get_slot};

/// A committed statement is redundant between two others that are at most this many heights apart:
/// a conflicting statement that can be linked to it can be linked to one of them.
pub(super) const SAMPLE_WINDOW: u64 = MAX_EVIDENCE_HEADERS as u64;

#[derive(Clone, Debug)]
pub(super) struct ReceivedStatement {
    pub record: StatementRecord,
    /// Whether it is known to be a committed statement. If not, the store checks.
    pub is_committed: bool,
    /// Whether its signature is known to be valid. If it is not committed, it is then in the log.
    pub is_verified: bool,
}

/// The lowest and highest valid statement of each signer, kind, view and window of heights. Calls
/// `is_valid` for no others, unless it finds invalid ones.
pub(super) fn select_samples<'received>(
    committed: impl Iterator<Item = &'received ReceivedStatement>,
    mut is_valid: impl FnMut(Epoch, &SignedStatement) -> bool,
) -> Vec<(Epoch, SignedStatement)> {
    let mut windows = BTreeMap::<_, Vec<_>>::new();
    for ReceivedStatement { record: StatementRecord { epoch, signed, .. }, is_verified, .. } in
        committed
    {
        let (view, height) = get_slot(&signed.statement);
        let window = (signed.node_id, get_kind(&signed.statement), view, height.0 / SAMPLE_WINDOW);
        windows.entry((*epoch, window)).or_default().push((height, *is_verified, signed));
    }
    let mut samples = Vec::new();
    for ((epoch, _), mut window) in windows {
        window.sort_by_key(|&(height, ..)| height);
        let mut valid = (window.into_iter())
            .filter(|(_, is_verified, signed)| *is_verified || is_valid(epoch, signed));
        let ends = [valid.next(), valid.next_back()];
        samples.extend(ends.into_iter().flatten().map(|(.., signed)| (epoch, *signed)));
    }
    samples
}
