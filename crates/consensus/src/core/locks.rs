//! Collects echoes, and verifies them together once they would form a lock (S8).

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_types::{
    BlockId, Committee, Digest, Height, Lock, LockKind, NodeId, NodeSignature, Statement, View,
};

use super::remove_below;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Validity {
    Valid,
    Unknown,
    Invalid,
}

#[derive(Clone, Copy, Debug)]
struct CollectedEcho {
    digest: Digest,
    signed: NodeSignature,
    validity: Validity,
}

#[derive(Clone, Debug, Default)]
struct Slot {
    echoes: BTreeMap<NodeId, CollectedEcho>,
    /// Only one block of a slot gets a lock.
    lock: Option<Arc<Lock>>,
}

/// Holds one echo per node, view and height. The caller bounds the views and heights.
#[derive(Clone, Debug, Default)]
pub(super) struct LockCollector {
    slots: BTreeMap<(Height, View), Slot>,
}

impl LockCollector {
    fn get_slot(&mut self, block: BlockId) -> &mut Slot {
        self.slots.entry((block.height, block.view)).or_default()
    }

    /// Returns the lock that this echo completes.
    pub fn insert_echo(
        &mut self,
        (block, signed): (BlockId, NodeSignature),
        validity: Validity,
        committee: &Committee,
    ) -> Option<Arc<Lock>> {
        let slot = self.get_slot(block);
        if slot.lock.is_some() {
            return None;
        }
        let echo = CollectedEcho { digest: block.digest, signed, validity };
        let known = slot.echoes.entry(signed.node_id).or_insert(echo);
        if validity == Validity::Valid {
            *known = echo;
        }
        let signatures = slot.collect_verified(block, committee)?;
        Some(self.insert_lock(Arc::new(Lock { block, kind: LockKind::Echoes, signatures })))
    }

    /// `lock` is verified.
    pub fn insert_lock(&mut self, lock: Arc<Lock>) -> Arc<Lock> {
        *self.get_slot(lock.block) = Slot { echoes: BTreeMap::new(), lock: Some(lock.clone()) };
        lock
    }

    pub fn find_lock(&self, block: BlockId) -> Option<&Arc<Lock>> {
        let lock = self.slots.get(&(block.height, block.view))?.lock.as_ref();
        lock.filter(|lock| lock.block == block)
    }

    pub fn find_highest_lock(&self, view: View) -> Option<&Arc<Lock>> {
        let slots = self.slots.iter().rev().filter(|((_, slot_view), _)| *slot_view == view);
        slots.filter_map(|(_, slot)| slot.lock.as_ref()).next()
    }

    pub fn remove_below_height(&mut self, height: Height) {
        remove_below(&mut self.slots, &(height, View(0)));
    }

    pub fn remove_below_view(&mut self, lowest_view: View) {
        self.slots.retain(|(_, view), _| *view >= lowest_view);
    }
}

impl Slot {
    /// Returns exactly `quorum` valid echoes of `block`, in ascending order of node ID.
    fn collect_verified(
        &mut self,
        block: BlockId,
        committee: &Committee,
    ) -> Option<Vec<NodeSignature>> {
        let (quorum, statement) = (committee.quorums().quorum, Statement::Proposal(block));
        while self.echoes.len() >= quorum {
            let is_usable = |echo: &&mut CollectedEcho| {
                echo.digest == block.digest && echo.validity != Validity::Invalid
            };
            let mut echoes: Vec<_> = self.echoes.values_mut().filter(is_usable).collect();
            if echoes.len() < quorum {
                break;
            }
            echoes.sort_by_key(|echo| echo.validity);
            echoes.truncate(quorum);
            echoes.sort_by_key(|echo| echo.signed.node_id);
            let signatures = echoes.iter().map(|echo| echo.signed).collect();
            echoes.retain(|echo| echo.validity == Validity::Unknown);
            let unknown: Vec<_> = echoes.iter().map(|echo| echo.signed).collect();
            if committee.verify_signatures(&statement, &unknown).is_ok() {
                return Some(signatures);
            }
            for echo in echoes {
                let is_valid = echo.signed.attach_to(statement).verify(committee).is_ok();
                echo.validity = if is_valid { Validity::Valid } else { Validity::Invalid };
            }
        }
        None
    }
}
