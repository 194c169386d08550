//! Keyed submissions with true read versions, which any host may batch at any later time, any number of times.
//!
//! They are what a faulty origin keeps of writers that have given up. They have no client, so they need not commit.

use nuvale_consensus::Recipients;
use nuvale_types::envelope::KeyDigest;
use nuvale_types::fixtures::sign_keyed_submission;
use nuvale_types::{Batch, BatchHeader, KeyedStreams, MemberId, StreamHead, StreamKey, Submission};

use crate::{Packet, Simulation};

/// The members with keys.
pub(crate) const KEYED_MEMBER_COUNT: usize = 2;
/// A key is one of the newest this many, so most keys are signed several times.
const KEY_RANGE_LENGTH: usize = 8;

#[derive(Default)]
pub(crate) struct WithheldKeys {
    first_key_index: usize,
    submissions: Vec<Submission>,
}

impl Simulation {
    /// A member, and up to `max_count` distinct keys that other writers of it may be sending too.
    pub(crate) fn draw_keys(&mut self, max_count: usize) -> (MemberId, Vec<String>) {
        let random = &mut self.environment.random;
        self.withheld_keys.first_key_index += random.draw_index(0..2);
        let mut indexes =
            Vec::from_iter((self.withheld_keys.first_key_index..).take(KEY_RANGE_LENGTH));
        random.shuffle_items(&mut indexes);
        indexes.truncate(random.draw_index(1..max_count + 1));
        let member_id = MemberId(random.draw_index(0..KEYED_MEMBER_COUNT) as u32);
        (member_id, indexes.iter().map(|index| format!("key {index}")).collect())
    }

    /// Signs the keys that are absent from the ledger of a random host, which may lag.
    fn sign_withheld_submission(&mut self) {
        let (member_id, mut keys) = self.draw_keys(2);
        let host = &self.hosts[self.environment.random.draw_index(0..self.hosts.len())];
        let Some(committee) = host.find_committee() else { return };
        let Some(keyed_streams) = committee.find_keyed_streams() else { return };
        let read_size = host.get_committed_size();
        keys.retain(|key| {
            let position = self.environment.checker.find_key(&KeyDigest::compute(member_id, key));
            position.is_none_or(|position| position.0 >= read_size)
        });
        if !keys.is_empty() {
            // Each has a stream of its own, from the end of the range that writers use last.
            let count = self.withheld_keys.submissions.len() as u32;
            let index = KeyedStreams::COUNT - 1 - count % (KeyedStreams::COUNT / 2);
            let stream = StreamKey { member_id, stream_id: keyed_streams.get_stream_id(index) };
            let submission =
                sign_keyed_submission(committee, stream, StreamHead::EMPTY, read_size, &keys);
            self.withheld_keys.submissions.push(submission);
        }
    }

    /// A random host sends some withheld submissions, mostly new ones, even if their epoch has ended.
    pub(crate) fn send_withheld_keys(&mut self) {
        (0..3).for_each(|_| self.sign_withheld_submission());
        let (random, withheld) = (&mut self.environment.random, &self.withheld_keys.submissions);
        let sender = random.draw_index(0..self.hosts.len());
        let Some(committee) = self.hosts[sender].find_committee() else { return };
        let submissions = (0..random.draw_index(1..4)).filter_map(|_| {
            let count = random.choose_from([3, 3, 12, withheld.len()]);
            random.choose_item(withheld.iter().rev().take(count)).cloned()
        });
        let submissions = Vec::from_iter(submissions);
        let header = BatchHeader {
            epoch: committee.epoch(),
            origin: self.hosts[sender].identity.node_id(),
            nonce: u64::from_le_bytes(random.draw_bytes()),
            control_records: Vec::new(),
        };
        if !submissions.is_empty() {
            let batch = Batch::new(header, submissions);
            self.send_packet(sender, Recipients::All, &Packet::Batch(batch.into()));
        }
    }
}
