//! Selects the committed statement that stands in for all others of its signer, kind and view.

use std::collections::BTreeMap;

use nuvale_types::{Epoch, SignedStatement};

use super::record::{StatementRecord, get_kind, get_slot};

#[derive(Clone, Debug)]
pub(super) struct ReceivedStatement {
    pub record: StatementRecord,
    /// Whether it is known to be a committed statement. If not, the store checks.
    pub is_committed: bool,
    /// Whether its signature is known to be valid. If it is not committed, it is then in the log.
    pub is_verified: bool,
}

/// The highest valid statement of each signer, kind and view. Whatever conflicts with a lower one
/// conflicts with it too. Calls `is_valid` for no others, unless it finds invalid ones.
pub(super) fn select_highest<'received>(
    committed: impl Iterator<Item = &'received ReceivedStatement>,
    mut is_valid: impl FnMut(Epoch, &SignedStatement) -> bool,
) -> Vec<(Epoch, SignedStatement)> {
    let mut views = BTreeMap::<_, Vec<_>>::new();
    for ReceivedStatement { record: StatementRecord { epoch, signed, .. }, is_verified, .. } in
        committed
    {
        let (view, height) = get_slot(&signed.statement);
        let key = (*epoch, signed.node_id, get_kind(&signed.statement), view);
        views.entry(key).or_default().push((height, *is_verified, signed));
    }
    let find_highest =
        |((epoch, ..), mut statements): ((Epoch, _, _, _), Vec<(_, _, &SignedStatement)>)| {
            statements.sort_by_key(|&(height, is_verified, _)| (height, is_verified));
            let mut ascending = statements.into_iter();
            let highest =
                ascending.rfind(|(_, is_verified, it)| *is_verified || is_valid(epoch, it));
            highest.map(|(.., signed)| (epoch, *signed))
        };
    views.into_iter().filter_map(find_highest).collect()
}
