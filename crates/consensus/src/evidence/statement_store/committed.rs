//! Keeps one committed statement per signer, kind and view, so that their space grows with the views.

use nuvale_types::{Epoch, SignedStatement};

use super::compare::get_view_key;
use super::map::{Key, Table};
use super::{StatementStore, StoredStatement, get_kind_key, get_statement_key};
use crate::evidence::record::{StatementRecord, get_kind, get_slot};
use crate::evidence::sharing::ShareCursor;

/// The value of `Table::HighestCommitted`.
type HighestCommitted = (SignedStatement, Option<u64>);

fn get_highest_key(epoch: Epoch, signed: &SignedStatement) -> Key {
    get_kind_key(Table::HighestCommitted, epoch, signed.node_id, get_kind(&signed.statement))
        .with_numbers(&[signed.statement.view().0])
}

impl StatementStore<'_> {
    /// Whether `signed`, if it is committed, adds nothing to the store.
    pub(super) fn is_superseded(&self, epoch: Epoch, signed: &SignedStatement) -> bool {
        let highest = self.tables.get_value::<HighestCommitted>(&get_highest_key(epoch, signed));
        highest.is_some_and(|(it, _)| get_slot(&it.statement) >= get_slot(&signed.statement))
            || self.find_statement(&get_statement_key(epoch, signed)).is_some()
    }

    /// Compares, stores and shares a valid committed statement in place of the previous one.
    pub(super) fn insert_committed(&mut self, epoch: Epoch, signed: SignedStatement) {
        if self.is_superseded(epoch, &signed) {
            return;
        }
        let (highest_key, mut former_neighbor) = (get_highest_key(epoch, &signed), None);
        if let Some((previous, record_count)) =
            self.tables.get_value::<HighestCommitted>(&highest_key)
        {
            let key = get_statement_key(epoch, &previous);
            self.tables.remove_value(&key);
            record_count.into_iter().for_each(|count| self.remove_shared_record(count));
            let higher_keys = key.get_end()..get_view_key(epoch, &signed).get_end();
            former_neighbor = self.tables.find_first::<StoredStatement>(higher_keys);
        }
        // A list's first record is permanent, so that no two lists have the same digest.
        let is_permanent = self.response.shared_end == ShareCursor::START;
        self.share_record(StatementRecord { epoch, signed, headers: Vec::new() }, is_permanent);
        let record_count = (!is_permanent).then_some(self.response.shared_end.record_count);
        self.tables.insert_value(&highest_key, &(signed, record_count));
        self.store_statement(epoch, StoredStatement { signed, is_committed: true });
        // The removal has given it a new lower neighbor.
        if let Some((key, neighbor)) = former_neighbor
            && key < get_statement_key(epoch, &signed)
        {
            self.compare_statement(epoch, neighbor, true);
        }
    }
}
