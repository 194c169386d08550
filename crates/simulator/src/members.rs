//! A member that the operators add, rekey and remove while its batches are in flight (C7).

use nuvale_consensus::Recipients;
use nuvale_types::fixtures::derive_member_key;
use nuvale_types::{
    Batch, BatchHeader, Configuration, Member, MemberId, Salt, SigningKey, StreamHead, StreamId,
    StreamKey, Submission, SubmissionHeader,
};

use crate::scenario::MEMBER_COUNT;
use crate::{Fault, Packet, Simulation};

/// It has no client, so its entries need not commit.
pub(crate) const TEMPORARY_MEMBER_ID: MemberId = MemberId(MEMBER_COUNT);

#[derive(Default)]
pub(crate) struct TemporaryMember {
    rekey_count: u32,
    stream_count: u32,
    /// As last listed. A recovery can void a later rekeying.
    identity: Option<Member>,
}

fn derive_key(rekey_count: u32) -> SigningKey {
    derive_member_key(MemberId(TEMPORARY_MEMBER_ID.0 + rekey_count))
}

fn build_identity(rekey_count: u32) -> Member {
    Member::new(TEMPORARY_MEMBER_ID, derive_key(rekey_count).public_key())
}

impl TemporaryMember {
    /// Adds the member with its last key if it is absent. Otherwise rekeys it if `rekeys`, or removes it.
    pub fn apply_change(&mut self, configuration: &mut Configuration, rekeys: bool) {
        let members = &mut configuration.members;
        let Some(listed) =
            members.get_members_mut().pop_if(|member| member.id == TEMPORARY_MEMBER_ID)
        else {
            return members.push(self.identity.clone().unwrap_or_else(|| build_identity(0)));
        };
        self.identity = Some(Member::clone(&listed));
        if rekeys {
            self.rekey_count += 1;
            members.push(build_identity(self.rekey_count));
        }
    }
}

impl Simulation {
    pub(crate) fn change_members(&mut self) {
        self.resend_configuration();
        if self.operators.pending.is_none() {
            let mut next = self.get_committee().configuration().clone();
            let rekeys = self.environment.random.draw_bool(0.5);
            self.operators.temporary_member.apply_change(&mut next, rekeys);
            self.submit_configuration(next);
        }
    }

    /// A random host sends an entry under any key that the member has had, whether or not it is listed.
    pub(crate) fn send_temporary_member_batch(&mut self) {
        if !self.environment.scenario.faults.contains(&Fault::MemberChange) {
            return;
        }
        let (random, member) = (&mut self.environment.random, &mut self.operators.temporary_member);
        let sender = random.draw_index(0..self.hosts.len());
        let Some(committee) = self.hosts[sender].find_committee() else { return };
        member.stream_count += 1;
        let stream_id = StreamId(member.stream_count);
        let stream = StreamKey { member_id: TEMPORARY_MEMBER_ID, stream_id };
        let header = SubmissionHeader { stream, previous: StreamHead::EMPTY, salt: Salt([0; 16]) };
        let key = derive_key(random.draw_index(0..member.rekey_count as usize + 1) as u32);
        let submission = Submission::sign(committee.ledger_id(), header, &[b"entry"], &key);
        let header = BatchHeader {
            epoch: committee.epoch(),
            origin: self.hosts[sender].identity.node_id(),
            nonce: u64::from_le_bytes(random.draw_bytes()),
            control_records: Vec::new(),
        };
        let batch = Batch::new(header, vec![submission.expect("the payload is within the limits")]);
        self.send_packet(sender, Recipients::All, &Packet::Batch(batch.into()));
    }
}
