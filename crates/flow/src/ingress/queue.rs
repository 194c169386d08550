//! The submissions that wait for credit, in the order of self-clocked fair queueing by member.
//!
//! Members that keep submissions waiting get equal bytes. A member that sends less waits for none
//! of their backlog. After an outage, the order is that of arrival: see [`super::recovery`].

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use nuvale_types::{MemberId, Submission};

use super::credit::{Credit, get_cost};
use super::pending::Waiter;
use crate::Timestamp;

/// Rises with each arrival.
pub type QueueKey = u64;

#[derive(Clone)]
pub struct Queued {
    pub submission: Submission,
    pub waiter: Waiter,
    pub arrived_at: Timestamp,
}

#[derive(Clone, Default)]
pub struct FairQueue {
    /// Each of these members is in `turns` or in `blocked_members`.
    members: HashMap<MemberId, BTreeMap<QueueKey, Queued>>,
    /// By the bytes that the member will have been served with its oldest submission, or by that one's key.
    turns: BTreeSet<(u64, MemberId)>,
    /// The members that have used up their own credit.
    blocked_members: Vec<MemberId>,
    /// Of the last turn.
    served_bytes: u64,
    arrival_count: u64,
    is_in_arrival_order: bool,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// One member's submissions keep their order.
    pub fn push_submission(&mut self, queued: Queued) -> QueueKey {
        let member_id = queued.submission.stream().member_id;
        let has_turn = self.members.contains_key(&member_id);
        self.arrival_count += 1;
        self.members.entry(member_id).or_default().insert(self.arrival_count, queued);
        if !has_turn {
            self.schedule_turn(member_id);
        }
        self.arrival_count
    }

    pub fn set_arrival_order(&mut self, is_enabled: bool) {
        if std::mem::replace(&mut self.is_in_arrival_order, is_enabled) != is_enabled {
            std::mem::take(&mut self.turns).into_iter().for_each(|(_, id)| self.schedule_turn(id));
        }
    }

    fn schedule_turn(&mut self, member_id: MemberId) {
        if let Some((key, oldest)) = self.members[&member_id].first_key_value() {
            let served_bytes = self.served_bytes + get_cost(&oldest.submission) as u64;
            self.turns
                .insert((if self.is_in_arrival_order { *key } else { served_bytes }, member_id));
        } else {
            self.members.remove(&member_id);
        }
    }

    /// Removes the next submission for which there is credit.
    pub fn pop_submission(&mut self, credit: &Credit) -> Option<Queued> {
        while credit.is_available() {
            let (served_bytes, member_id) = self.turns.pop_first()?;
            if !credit.is_available_to(member_id) {
                self.blocked_members.push(member_id);
                continue;
            }
            let oldest = self.get_submissions(member_id).pop_first();
            self.served_bytes = served_bytes;
            self.schedule_turn(member_id);
            if let Some((_, queued)) = oldest {
                return Some(queued);
            }
        }
        None
    }

    /// Call it when credit has been returned.
    pub fn unblock_members(&mut self) {
        while let Some(member_id) = self.blocked_members.pop() {
            self.schedule_turn(member_id);
        }
    }

    pub fn remove_submission(&mut self, member_id: MemberId, key: QueueKey) {
        self.get_submissions(member_id).remove(&key);
    }

    fn get_submissions(&mut self, member_id: MemberId) -> &mut BTreeMap<QueueKey, Queued> {
        self.members.get_mut(&member_id).expect("the member has a turn")
    }

    /// Removes the submissions that arrived before `time`, and returns them oldest first.
    pub fn remove_expired(&mut self, time: Timestamp) -> Vec<Queued> {
        let expired = (self.members.values_mut())
            .flat_map(|member| member.extract_if(.., |_, queued| queued.arrived_at < time));
        BTreeMap::from_iter(expired).into_values().collect()
    }
}
