//! Bounds the work that one signer's statements cause in one request.
//!
//! Linking two statements takes up to 1,024 header lookups, and one header can make many pairs due.
//! Beyond the signer's allowance, a long comparison is stored, and runs in a later request.

use std::time::Duration;

use nuvale_types::{Epoch, SignedStatement};

use super::map::{Key, Table, Tables};
use super::{StatementStore, StoredStatement, get_statement_key};

/// The steps per signer for a request's new comparisons, and again for its deferred ones. A step reads
/// one header or one neighbor. The comparison that exceeds it is completed.
const STEPS_PER_SIGNER: usize = 8192;
/// A new statement's comparison of at most this many steps is never deferred.
const MAX_SHORT_STEP_COUNT: usize = 8;

pub(super) struct StepLimitReached;

pub(super) fn has_deferred_comparisons(tables: &Tables) -> bool {
    let keys = Key::new(Table::DeferredComparisons, &[]).get_range();
    tables.find_first::<(Epoch, SignedStatement)>(keys).is_some()
}

fn get_signer_key(signed: &SignedStatement) -> Key {
    Key::new(Table::DeferredComparisons, &[signed.node_id.0.into()])
}

impl StatementStore<'_> {
    pub(super) fn count_step(&mut self) -> Result<(), StepLimitReached> {
        self.remaining_step_count =
            self.remaining_step_count.checked_sub(1).ok_or(StepLimitReached)?;
        Ok(())
    }

    pub(super) fn has_allowance(&self, signed: &SignedStatement) -> bool {
        self.step_counts.get(&signed.node_id).is_none_or(|count| *count < STEPS_PER_SIGNER)
    }

    /// A statement that is not stored cannot be deferred.
    pub(super) fn compare_or_defer(&mut self, epoch: Epoch, new: StoredStatement, is_stored: bool) {
        let limit = if self.has_allowance(&new.signed) { usize::MAX } else { MAX_SHORT_STEP_COUNT };
        let mut is_complete = true;
        for compare in [Self::compare_with_lower, Self::compare_with_higher] {
            self.remaining_step_count = limit;
            is_complete &= compare(self, epoch, new, is_stored).is_ok();
            *self.step_counts.entry(new.signed.node_id).or_default() +=
                limit - self.remaining_step_count;
        }
        if !is_complete && is_stored {
            self.defer_comparison(epoch, new.signed);
        }
    }

    pub(super) fn defer_comparison(&mut self, epoch: Epoch, signed: SignedStatement) {
        let key = get_signer_key(&signed).with_bytes(&get_statement_key(epoch, &signed).0);
        self.tables.insert_value(&key, &(epoch, signed));
    }

    pub(super) fn run_deferred_comparisons(&mut self) {
        self.step_counts.clear();
        let mut keys = Key::new(Table::DeferredComparisons, &[]).get_range();
        while let Some((key, (epoch, signed))) = self.tables.find_first(keys.clone()) {
            if !self.has_allowance(&signed) {
                self.response.search_delay = Some(Duration::ZERO);
                keys.start = get_signer_key(&signed).get_end();
                continue;
            }
            self.tables.remove_value(&key);
            keys.start = key;
            if let Some(stored) = self.find_statement(&get_statement_key(epoch, &signed)) {
                self.compare_or_defer(epoch, stored, true);
            }
        }
    }
}
