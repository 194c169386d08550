//! P5: conflicts whose two statements are separated by hosts, padding and whatever faults follow.

use nuvale_consensus::{Envelope, Message, Report, Vote};
use nuvale_execution::LogRecord;
use nuvale_types::{
    BlockId, Committee, Digest, Height, Signature, SignedStatement, Statement, View,
};

use crate::random::Random;
use crate::{HostIndex, Packet, Simulation, Violation};

/// With their proposal signatures, this many votes fill the recipient's queue for their sender.
const FLOOD_VOTE_COUNT: usize = 33_000;
const FLOOD_PROBABILITY: f64 = 0.1;

impl Packet {
    /// One message of invalid votes for `block` that gets its sender paused.
    pub fn from_invalid_votes(committee: &Committee, block: BlockId) -> Self {
        // Its scalar is out of range, so it is refused without curve arithmetic.
        let signature = Signature([u8::MAX; 64]);
        let votes =
            vec![Vote { block, signature, proposal_signature: signature }; FLOOD_VOTE_COUNT];
        Self::Message(Envelope { epoch: committee.epoch(), message: Message::Votes(votes) })
    }

    /// The message in which its signer delivers a vote, report or view start.
    pub fn from_statement(committee: &Committee, signed: SignedStatement) -> Self {
        let message = match signed.statement {
            Statement::Vote(block) => {
                let (signature, proposal_signature) = (signed.signature, Signature::ZERO);
                Message::Votes(vec![Vote { block, signature, proposal_signature }])
            }
            Statement::Report { .. } => {
                Message::Report(Box::new(Report { signed, proof: None, lock: None }))
            }
            Statement::ViewStart { .. } => Message::ViewStart(signed),
            Statement::Proposal(_) => panic!("a proposal is delivered with its block"),
        };
        Self::Message(Envelope { epoch: committee.epoch(), message })
    }
}

/// `blocks` are the logged blocks of the epoch, and are not empty.
fn draw_conflict(blocks: &[BlockId], random: &mut Random) -> [Statement; 2] {
    let [first, second] = [(); 2].map(|()| blocks[random.draw_index(0..blocks.len())]);
    let digest = Digest(random.draw_bytes());
    let future = BlockId { view: View(first.view.0 + 1000), ..first };
    let block = random.choose_from([first, first, future]);
    let view = View(block.view.0 + random.choose_from([1, 2, 2000]));
    let build_view_start =
        |base_digest| Statement::ViewStart { view, base_height: block.height, base_digest };
    let report = Statement::Report { view, last_vote: None };
    let lower = BlockId { height: block.height.min(second.height), digest, ..block };
    let mut pair = random.choose_from([
        [Statement::Vote(block), Statement::Vote(BlockId { digest, ..block })],
        [Statement::Vote(block), Statement::Vote(lower)],
        [Statement::Vote(block), report],
        [Statement::Report { view, last_vote: Some(block) }, report],
        [build_view_start(block.digest), build_view_start(digest)],
    ]);
    random.shuffle_items(&mut pair);
    pair
}

impl Simulation {
    pub(crate) fn start_split_conflicts(&mut self) -> Result<(), Violation> {
        if self.environment.random.draw_bool(0.5) {
            self.finish_split_conflicts();
        }
        let committee = self.get_committee().clone();
        for index in self.corrupt_nodes()? {
            let find_block = |record: &LogRecord| match record {
                LogRecord::Block(block) if record.find_epoch() == Some(committee.epoch()) => {
                    Some(block.id)
                }
                _ => None,
            };
            let blocks: Vec<_> =
                self.get_log_records(index).iter().filter_map(find_block).collect();
            if blocks.is_empty() {
                continue;
            }
            let identity = &self.hosts[index].identity;
            let [first, second] =
                draw_conflict(&blocks, &mut self.environment.random).map(|statement| {
                    Packet::from_statement(
                        &committee,
                        identity.sign_statement(&committee, statement),
                    )
                });
            if self.environment.random.draw_bool(FLOOD_PROBABILITY) {
                let flood = Packet::from_invalid_votes(&committee, blocks[0]);
                self.deliver_to_any_host(index, vec![first, flood, second]);
                continue;
            }
            let padding = self.draw_padding(index, &committee, &blocks);
            self.withheld_packets.push((index, second));
            self.deliver_to_any_host(index, [vec![first], padding].concat());
        }
        Ok(())
    }

    pub(crate) fn finish_split_conflicts(&mut self) {
        for (sender, packet) in std::mem::take(&mut self.withheld_packets) {
            self.deliver_to_any_host(sender, vec![packet]);
        }
    }

    /// Votes that conflict with no other: invalid ones, or valid ones of distinct distant views.
    fn draw_padding(
        &mut self,
        index: HostIndex,
        committee: &Committee,
        blocks: &[BlockId],
    ) -> Vec<Packet> {
        let (identity, random) = (&self.hosts[index].identity, &mut self.environment.random);
        let (valid_count, invalid_count) =
            random.choose_from([(0u64, 0), (0, 0), (0, 600), (20, 20)]);
        let build_vote = |number: u64| {
            let block = BlockId {
                view: View((1u64 << 40) + number),
                height: Height(1),
                digest: Digest::ZERO,
            };
            Statement::Vote(block)
        };
        let valid =
            (0..valid_count).map(|number| identity.sign_statement(committee, build_vote(number)));
        let invalid = blocks.iter().cycle().take(invalid_count).map(|block| SignedStatement {
            node_id: identity.node_id(),
            statement: Statement::Vote(*block),
            signature: Signature::ZERO,
        });
        valid.chain(invalid).map(|signed| Packet::from_statement(committee, signed)).collect()
    }

    fn deliver_to_any_host(&mut self, sender: HostIndex, packets: Vec<Packet>) {
        let recipient = self.environment.random.draw_index(0..self.hosts.len());
        packets.into_iter().for_each(|packet| self.deliver_packet(sender, recipient, packet));
    }
}
