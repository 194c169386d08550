//! The order of a list, whose keys name its indexes: an entry commits only if all earlier ones do.
//!
//! The writer gets one *group* at a time, which is the absent keys before the first undecided one. It sends a group as
//! one chain, with one deadline, and withdraws only its end. So the committed keys are a prefix of the list, also if
//! submissions of an earlier attempt with other entries are still pending. See `journal/ordered-key-lists.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_types::ReadVersion;

use super::rounds::{AbsentKey, MAX_APPENDING_KEYS};
use super::{KeyAction, KeyError, KeyQueue, Stage};
use crate::writer::entry::QueuedEntry;

#[derive(Default)]
pub(super) struct Order {
    /// The requests whose keys are absent, and that the writer lacks.
    held: BTreeMap<u64, Arc<ReadVersion>>,
    /// The first request without a receipt.
    failed_id: Option<u64>,
}

impl Order {
    pub fn hold_keys(&mut self, absent: Vec<AbsentKey>) {
        self.held.extend(absent);
    }

    pub fn record_end(&mut self, request_id: u64, has_failed: bool) {
        self.held.remove(&request_id);
        if has_failed {
            self.failed_id = Some(self.failed_id.map_or(request_id, |id| id.min(request_id)));
        }
    }

    fn find_successor_of_failure(&self) -> Option<u64> {
        self.held.range(self.failed_id?..).next().map(|(request_id, _)| *request_id)
    }
}

impl<Recipient, Proof: Clone> KeyQueue<Recipient, Proof> {
    /// From now on, an entry is sent only behind all earlier ones, and none after one has failed.
    pub fn keep_order(&mut self) {
        self.order = Some(Order::default());
    }

    pub fn keeps_order(&self) -> bool {
        self.order.is_some()
    }

    /// After [`KeyQueue::keep_order`]: an entry before all requests may lack a receipt, so none is sent.
    pub fn end_list(&mut self) {
        self.order.iter_mut().for_each(|order| order.record_end(0, true));
    }

    pub(super) fn has_due_group(&self) -> bool {
        let Some(order) = &self.order else { return false };
        let is_first_held =
            || self.requests.keys().next().is_some_and(|id| order.held.contains_key(id));
        order.find_successor_of_failure().is_some() || self.appending.is_empty() && is_first_held()
    }

    pub(super) fn release_group(&mut self) {
        while let Some(request_id) = self.order.as_ref().and_then(Order::find_successor_of_failure)
        {
            let error = match self.requests.get(&request_id).map(|it| it.get_failure()) {
                Some(KeyError::NotSent) => KeyError::EarlierEntryFailed,
                Some(error) => error,
                None => unreachable!("only active requests are held"),
            };
            self.end_request(request_id, Err(error));
        }
        let Some(order) = self.order.as_mut().filter(|_| self.appending.is_empty()) else { return };
        let mut group = Vec::new();
        for (request_id, request) in &mut self.requests {
            if self.appending.len() >= MAX_APPENDING_KEYS {
                break;
            }
            let Some(version) = order.held.remove(request_id) else { break };
            self.appending.insert(*request_id, (request.digest, request.stored.len()));
            self.appending_bytes += request.stored.len();
            group.push((*request_id, request, version));
        }
        // An entry that expired in the writer before its successors would leave a gap.
        let Some(deadline) = group.last().map(|(_, request, _)| request.deadline) else { return };
        let entries = group.into_iter().map(|(request_id, request, version)| {
            let is_postponed = deadline > request.deadline;
            request.stage = Stage::Appending { read_size: version.size, is_postponed };
            QueuedEntry {
                read_version: Some(version),
                ..QueuedEntry::new(request.stored.clone(), deadline, request_id)
            }
        });
        self.actions.push_back(KeyAction::Append(entries.collect()));
    }
}
