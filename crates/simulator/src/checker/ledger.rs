//! All commits and receipts describe one ledger, which has each entry once and each stream in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::{Commit, ExecutedBlock, StreamTable};
use nuvale_types::merkle::Frontier;
use nuvale_types::{BlockId, Checkpoint, Committee, Digest, EpochProof, StreamHead, StreamKey};

use super::keys::Keys;
use super::{Checker, Violation};
use crate::Acknowledgement;
use crate::members::TEMPORARY_MEMBER_ID;

/// The longest prefix that any host has committed.
#[derive(Default)]
pub(super) struct Ledger {
    leaf_hashes: Vec<Digest>,
    next_sequences: BTreeMap<StreamKey, u64>,
    /// The head that each submission gives its stream, by its first position.
    heads: BTreeMap<u64, (StreamKey, StreamHead)>,
    pub keys: Keys,
}

impl Ledger {
    /// Returns whether the leaves are new.
    fn check_leaves(&mut self, position: u64, leaf_hashes: &[Digest]) -> Result<bool, Violation> {
        let is_new = position == self.leaf_hashes.len() as u64;
        if is_new {
            self.leaf_hashes.extend(leaf_hashes);
        }
        let known = self.leaf_hashes.get(position as usize..);
        let is_consistent = known.is_some_and(|known| known.starts_with(leaf_hashes));
        is_consistent.then_some(is_new).ok_or(Violation::ForkedLedger(position))
    }

    fn check_block(
        &mut self,
        block: &ExecutedBlock,
        committee: &Committee,
    ) -> Result<(), Violation> {
        for (position, submission) in block.iter_appended() {
            if self.check_leaves(position.0, submission.leaf_hashes())? {
                let next_sequence = self.next_sequences.entry(submission.stream()).or_default();
                if submission.first_sequence() != *next_sequence {
                    return Err(Violation::NotExactlyOnce(position.0));
                }
                *next_sequence += submission.entry_count();
                self.heads.insert(position.0, (submission.stream(), submission.get_next_head()));
                self.keys.check_submission(position, submission, committee)?;
            }
        }
        if let Some(seal) = &block.execution.seal {
            self.check_leaves(seal.position.0, &[seal.record.compute_leaf_hash()])?;
        }
        Ok(())
    }
}

/// S2: no node can make an honest leader propose much more than the members append.
fn check_skipped_bytes(block: &ExecutedBlock) -> Result<(), Violation> {
    let submissions = block.full_block.batches.iter().flat_map(|batch| batch.submissions());
    let logged_bytes: usize = submissions.map(|submission| submission.encoded().len()).sum();
    let appended_bytes: usize =
        block.iter_appended().map(|(_, submission)| submission.encoded().len()).sum();
    let violation =
        Violation::WastedBytes { block: block.full_block.id, logged_bytes, appended_bytes };
    (logged_bytes <= 4 * appended_bytes).then_some(()).ok_or(violation)
}

/// C7: a key appends only in the epochs that list it.
fn check_temporary_member(block: &ExecutedBlock, committee: &Committee) -> Result<(), Violation> {
    let unauthorized = block.iter_appended().find(|&(_, submission)| {
        submission.stream().member_id == TEMPORARY_MEMBER_ID
            && submission.clone().verify(committee).is_err()
    });
    unauthorized.map_or(Ok(()), |(position, _)| Err(Violation::UnauthorizedEntry(position.0)))
}

impl Checker {
    pub fn get_ledger_size(&self) -> u64 {
        self.ledger.leaf_hashes.len() as u64
    }

    pub fn check_commit(&mut self, commit: &Commit) -> Result<(), Violation> {
        let epoch = commit.certificate.header.epoch;
        for block in &commit.blocks {
            let known_size = self.get_ledger_size();
            let committee = &self.get_committee(epoch).clone();
            self.ledger.check_block(block, committee)?;
            if self.get_ledger_size() > known_size {
                check_temporary_member(block, committee)?;
            }
            let leader = committee.get_voter(committee.get_leader(block.full_block.id.view));
            if leader
                .is_ok_and(|leader| !self.broken_enclaves.contains(leader.enclave_key.as_bytes()))
            {
                check_skipped_bytes(block)?;
            }
            let id @ BlockId { height, digest, .. } = block.full_block.id;
            if !self.ignores_votes && !self.votes.is_committable(epoch, height, digest) {
                return Err(Violation::UncertifiedCommit(id));
            }
        }
        if let Some(seal) = commit.blocks.last().and_then(|block| block.execution.seal.as_ref())
            && epoch == self.get_newest_committee().epoch()
        {
            let proof = EpochProof {
                record: seal.record.clone(),
                inclusion_proof: seal.inclusion_proof.clone(),
                certificate: commit.certificate.as_shared().clone(),
            };
            self.epochs.extend(Arc::new(proof)).expect("a commit that ends an epoch proves it");
        }
        Ok(())
    }

    pub fn check_acknowledgement(
        &mut self,
        acknowledgement: &Acknowledgement,
    ) -> Result<(), Violation> {
        let Acknowledgement { submission, first_position, certificate } = acknowledgement;
        let is_covered =
            first_position.0 + submission.entry_count() <= certificate.checkpoint().size;
        let is_new = self.ledger.check_leaves(first_position.0, submission.leaf_hashes())?;
        (is_covered && !is_new).then_some(()).ok_or(Violation::ForkedLedger(first_position.0))
    }

    /// P2: a read shows a prefix of the one ledger.
    pub fn check_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), Violation> {
        let mut frontier = Frontier::default();
        let prefix = self.ledger.leaf_hashes.get(..checkpoint.size as usize);
        frontier.push_leaves(prefix.unwrap_or_default());
        let is_prefix = frontier.compute_checkpoint() == checkpoint;
        is_prefix.then_some(()).ok_or(Violation::ForkedLedger(checkpoint.size))
    }

    /// C6: `streams` has the heads after the first `size` leaves.
    pub fn check_stream_heads(&self, size: u64, streams: &StreamTable) -> Result<(), Violation> {
        let mut expected = BTreeMap::new();
        expected.extend(self.ledger.heads.range(..size).map(|(_, head)| *head));
        (BTreeMap::from_iter(streams.iter_heads()) == expected).then_some(()).ok_or_else(|| {
            Violation::FailedRecovery(format!("the plan has false stream heads at size {size}"))
        })
    }

    pub fn count_temporary_member_entries(&self) -> u64 {
        let streams = self.ledger.next_sequences.iter();
        streams
            .filter(|(key, _)| key.member_id == TEMPORARY_MEMBER_ID)
            .map(|(_, count)| count)
            .sum()
    }

    /// `expected` counts the entries of all clients, without those with keys.
    pub fn check_entry_count(&self, expected: u64) -> Result<(), Violation> {
        let actual = self.ledger.next_sequences.values().sum::<u64>()
            - self.count_temporary_member_entries()
            - self.count_keys();
        (actual == expected).then_some(()).ok_or(Violation::WrongEntryCount { actual, expected })
    }
}
