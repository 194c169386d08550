//! P5: evidence names only broken enclaves, and any two conflicting statements that honest nodes
//! have received become evidence at every honest node, at any distance. No committed vote depends on the
//! store of its only recipient, and a node's own store shows an old counter (R2).
//!
//! The checker remembers every statement and searches by brute force. It shares only
//! the verification of `Evidence` with the nodes.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nuvale_consensus::{Envelope, Message, Timestamp};
use nuvale_enclave::Response;
use nuvale_execution::CommittedState;
use nuvale_types::encoding::decode_prefix;
use nuvale_types::limits::MAX_EVIDENCE_HEADERS;
use nuvale_types::{
    BlockId, Digest, Epoch, EpochChain, Evidence, EvidenceKind, Header, NodeId, SignedStatement,
    Statement, VerifiedEvidence,
};

use super::{Checker, Violation};
use crate::host::Host;
use crate::identity::find_enclave_id;

/// A crash may lose a statement until its recipient has been running, current and able to write for this
/// long: the wait for a commit, two store intervals, and stalled writes.
const STORE_DELAY: Duration = Duration::from_millis(2500);
/// A longer time between two steps of a process is a pause.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(100);
/// A limit of evidence: how many votes of one peer a node keeps for epochs that it has not reached.
const MAX_EARLY_VOTE_COUNT: usize = 16_384;

/// A statement that a host has received. Its signature may be invalid.
#[derive(Clone, Debug)]
pub(crate) struct Observation {
    epoch: Epoch,
    signed: SignedStatement,
    header: Option<Box<Header>>,
    /// It comes from the host's own enclave, and may never be sent.
    is_own: bool,
}

/// What one process has received within the last `STORE_DELAY` of its running time.
#[derive(Clone, Default)]
pub(crate) struct Observations {
    recent: VecDeque<(Duration, Observation)>,
    early_vote_counts: BTreeMap<(Epoch, NodeId), usize>,
    running_time: Duration,
    last_step_at: Timestamp,
}

impl Observations {
    /// `epochs` are those that the process knows.
    pub fn observe_message(&mut self, sender: NodeId, envelope: &Envelope, epochs: &EpochChain) {
        let (epoch, committee) = (envelope.epoch, epochs.get_committee(envelope.epoch).ok());
        let mut max_vote_count = usize::MAX;
        if let (None, Message::Echoes(votes) | Message::Votes(votes)) =
            (committee, &envelope.message)
        {
            let vote_count = self.early_vote_counts.entry((epoch, sender)).or_default();
            max_vote_count = MAX_EARLY_VOTE_COUNT.saturating_sub(*vote_count);
            *vote_count += votes.len();
        }
        let mut observe = |signed: Option<SignedStatement>, header: Option<Header>| {
            let observation = signed.map(|signed| Observation {
                epoch,
                signed,
                header: header.map(Box::new),
                is_own: false,
            });
            self.recent.extend(observation.map(|observation| (self.running_time, observation)));
        };
        let build_proposal = |block, signature| {
            committee.map(|committee| SignedStatement::from_proposal(committee, block, signature))
        };
        match &envelope.message {
            Message::Proposal { block, .. } => {
                let signed = build_proposal(block.header.compute_id(), block.proposal_signature);
                observe(signed, Some(block.header));
            }
            Message::Lock(lock) => (lock.signatures.iter())
                .for_each(|signed| observe(Some(signed.attach_to(lock.get_statement())), None)),
            message @ (Message::Echoes(votes) | Message::Votes(votes)) => {
                let build_statement = match message {
                    Message::Echoes(_) => Statement::Proposal,
                    _ => Statement::Vote,
                };
                for vote in votes.iter().take(max_vote_count) {
                    let (statement, signature) = (build_statement(vote.block), vote.signature);
                    observe(Some(SignedStatement { node_id: sender, statement, signature }), None);
                    observe(build_proposal(vote.block, vote.proposal_signature), None);
                }
            }
            Message::Certificate(certificate) => {
                let statement = Statement::Vote(certificate.header.compute_id());
                certificate
                    .votes
                    .iter()
                    .for_each(|vote| observe(Some(vote.attach_to(statement)), None));
            }
            Message::Report(report) => observe(Some(report.signed), None),
            Message::NewView { reports, .. } => {
                reports.iter().for_each(|report| observe(Some(report.signed), None));
            }
            Message::ViewStart(signed) => observe(Some(*signed), None),
            _ => {}
        }
    }

    pub fn observe_response(&mut self, node_id: NodeId, response: &Response) {
        if let Response::Signed { epoch, statements } = response
            && let Some(&(statement, signature)) = statements.last()
        {
            let signed = SignedStatement { node_id, statement, signature };
            let observation = Observation { epoch: *epoch, signed, header: None, is_own: true };
            self.recent.push_back((self.running_time, observation));
        }
    }

    /// Removes the statements for whose loss a crash is no longer an excuse.
    pub fn take_stored(&mut self, now: Timestamp, can_store: bool) -> Vec<Observation> {
        let interval = now - std::mem::replace(&mut self.last_step_at, now);
        if can_store {
            self.running_time += interval.min(MAX_STEP_INTERVAL);
        }
        let count =
            self.recent.partition_point(|(time, _)| *time + STORE_DELAY <= self.running_time);
        self.recent.drain(..count).map(|(_, observation)| observation).collect()
    }

    pub fn iter_recent(&self) -> impl Iterator<Item = &Observation> {
        self.recent.iter().map(|(_, observation)| observation)
    }
}

impl Checker {
    /// Whether the node's enclave is broken or its counter went back undetected (R4).
    pub fn may_conflict(&self, epoch: Epoch, node_id: NodeId) -> bool {
        let committee = self.epochs.get_committee(epoch).ok();
        committee.and_then(|committee| find_enclave_id(committee, node_id)).is_some_and(
            |enclave_id| {
                self.broken_enclaves.contains(&enclave_id)
                    || self.state_losses.has_resumed_old_counter(enclave_id)
            },
        )
    }

    pub fn is_current(&self, state: &CommittedState) -> bool {
        (state.committee().epoch(), state.tip().checkpoint.size)
            == (self.get_newest_committee().epoch(), self.get_ledger_size())
    }

    pub fn check_evidence(&self, evidence: &VerifiedEvidence) -> Result<(), Violation> {
        let is_justified = self.may_conflict(evidence.epoch, evidence.node_id);
        is_justified.then_some(()).ok_or(Violation::FalseEvidence(evidence.node_id))
    }

    /// Each of `hosts` must have evidence of every kind of conflict among what all of them received.
    pub fn check_evidence_is_complete(&self, hosts: &[&Host]) -> Result<(), Violation> {
        let mut headers = BTreeMap::new();
        let mut statements = BTreeMap::<_, Vec<SignedStatement>>::new();
        let mut seen = BTreeSet::new();
        for Observation { epoch, signed, header, .. } in iter_received(hosts) {
            if self.may_conflict(*epoch, signed.node_id)
                && seen.insert(nuvale_types::encoding::encode(&(epoch, signed, header)))
                && signed.verify(self.get_committee(*epoch)).is_ok()
            {
                statements.entry((*epoch, signed.node_id)).or_default().push(*signed);
                headers.extend(header.as_deref().map(|header| (header.compute_digest(), *header)));
            }
        }
        // Hosts can commit different numbers of empty blocks at the end of an epoch.
        let logged = hosts.iter().flat_map(|host| host.iter_committed_headers());
        let distinct = BTreeMap::from_iter(logged.map(|it| ((it.epoch, it.height, it.view), it)));
        let committed =
            BTreeMap::from_iter(distinct.into_values().map(|it| (it.compute_digest(), it)));
        headers.extend(&committed);
        for ((epoch, signer_id), statements) in statements {
            for kind in find_conflict_kinds(epoch, &statements, &headers, &committed) {
                let is_proof = |proof: &VerifiedEvidence| {
                    (proof.epoch, proof.node_id, proof.kind) == (epoch, signer_id, kind)
                };
                if let Some(host) =
                    hosts.iter().find(|host| !host.disk.evidence.iter().any(is_proof))
                {
                    let node_id = host.identity.node_id();
                    return Err(Violation::MissingEvidence { node_id, signer_id, epoch, kind });
                }
            }
        }
        for evidence in hosts.iter().flat_map(|host| &host.disk.evidence) {
            self.link_evidence(evidence, &committed)
                .ok_or(Violation::FalseEvidence(evidence.node_id))?;
        }
        self.check_votes_are_exchanged(hosts, &committed)
    }

    /// Verifies `evidence` as a client does, which reads every omitted header from the ledger.
    fn link_evidence(
        &self,
        evidence: &Evidence,
        committed: &BTreeMap<Digest, Header>,
    ) -> Option<()> {
        let of_epoch = committed.values().filter(|header| header.epoch == evidence.epoch);
        let headers = LazyCell::new(|| BTreeMap::from_iter(of_epoch.map(|it| (it.height, *it))));
        let mut verifier =
            evidence.clone().start_verification(self.get_committee(evidence.epoch)).ok()?;
        while let Some(heights) = verifier.find_missing_heights() {
            verifier.push_headers(&[*headers.get(heights.end())?]).ok()?;
        }
        verifier.finish_verification().ok().map(drop)
    }

    /// Each of `hosts` must store, per signer and view, the highest committed vote that any has received.
    fn check_votes_are_exchanged(
        &self,
        hosts: &[&Host],
        committed: &BTreeMap<Digest, Header>,
    ) -> Result<(), Violation> {
        let find_committed_vote = |epoch, signed: &SignedStatement| {
            let Statement::Vote(block) = signed.statement else { return None };
            let header = committed.get(&block.digest)?;
            ((header.epoch, header.view, header.height) == (epoch, block.view, block.height))
                .then_some(((epoch, signed.node_id, block.view), block.height))
        };
        let mut received: Vec<_> = iter_received(hosts)
            .filter_map(|it| Some((find_committed_vote(it.epoch, &it.signed)?, it.signed)))
            .collect();
        received.sort_unstable_by_key(|(vote, _)| *vote);
        let mut expected_heights = BTreeMap::new();
        for ((key @ (epoch, ..), height), signed) in received.into_iter().rev() {
            if !expected_heights.contains_key(&key)
                && signed.verify(self.get_committee(epoch)).is_ok()
            {
                expected_heights.insert(key, height);
            }
        }
        for host in hosts {
            // The rows of table 0 have the epoch in the key and a statement in the value, and ascend by height.
            let decode_row = |(key, value): (&Vec<u8>, &Vec<u8>)| {
                let epoch = Epoch(u64::from_be_bytes(*key[1..].first_chunk()?));
                find_committed_vote(epoch, &decode_prefix(&mut &value[..]).ok()?)
            };
            let stored_heights =
                BTreeMap::from_iter(host.disk.store.range(..vec![1]).filter_map(decode_row));
            let mut expected = expected_heights.iter();
            if let Some((&(epoch, signer_id, view), _)) =
                expected.find(|(key, height)| stored_heights.get(key) < Some(height))
            {
                let node_id = host.identity.node_id();
                return Err(Violation::MissingVote { node_id, signer_id, epoch, view });
            }
        }
        Ok(())
    }

    /// R2: whether `host` has had time to store a statement, of its enclave's newest epoch, that its
    /// counter lacks. It must then sign nothing as if that counter were current.
    pub fn must_detect_old_counter(&self, host: &Host) -> bool {
        let mut own = host.disk.observations.iter().filter(|it| it.is_own);
        let newest_epoch = self.state_losses.get_signed_epoch(host.identity.get_enclave_id());
        let Some(counter) = &host.enclave.stored_counter else { return false };
        let enclave_id = find_enclave_id(self.get_committee(newest_epoch), host.identity.node_id());
        let last_vote = counter.last_vote.map(|vote| (vote.block.view, vote.block.height));
        let is_missing = |statement: Statement| match statement {
            Statement::Vote(block) if counter.epoch == newest_epoch => {
                Some((block.view, block.height)) > last_vote
            }
            _ => (newest_epoch, statement.view()) > (counter.epoch, counter.view),
        };
        enclave_id == Some(host.identity.get_enclave_id())
            && own.any(|it| it.epoch == newest_epoch && is_missing(it.signed.statement))
    }
}

fn iter_received<'host>(hosts: &[&'host Host]) -> impl Iterator<Item = &'host Observation> {
    hosts.iter().flat_map(|host| host.iter_observations()).filter(|it| !it.is_own)
}

/// Tries every pair of `statements`, except those that both name committed blocks.
fn find_conflict_kinds(
    epoch: Epoch,
    statements: &[SignedStatement],
    headers: &BTreeMap<Digest, Header>,
    committed: &BTreeMap<Digest, Header>,
) -> BTreeSet<EvidenceKind> {
    let is_committed = |block: BlockId| {
        let header = committed.get(&block.digest);
        header.is_some_and(|header| (header.view, header.height) == (block.view, block.height))
    };
    let mut uncommitted = statements.to_vec();
    uncommitted.retain(|signed| !signed.statement.find_block().is_some_and(is_committed));
    let mut kinds = BTreeSet::new();
    for second in statements {
        let block = second.statement.find_block();
        let header =
            block.and_then(|it| headers.get(&it.digest).filter(|header| header.compute_id() == it));
        let ancestors = std::iter::successors(header, |child| headers.get(&child.parent));
        // Only the uncommitted linking headers have a limit.
        let ancestors = ancestors.enumerate().map_while(|(index, header)| {
            (index < MAX_EVIDENCE_HEADERS || committed.contains_key(&header.compute_digest()))
                .then_some(header)
        });
        let ancestors = LazyCell::new(|| Vec::from_iter(ancestors));
        for first in if block.is_some_and(is_committed) { &uncommitted } else { statements } {
            let fork = match (first.statement, second.statement) {
                (Statement::Proposal(lower), Statement::Proposal(higher)) => {
                    Some((EvidenceKind::ConflictingProposals, lower, higher))
                }
                (Statement::Vote(lower), Statement::Vote(higher)) => {
                    Some((EvidenceKind::ConflictingVotes, lower, higher))
                }
                _ => None,
            };
            let mut chain = Vec::new();
            // A long run has millions of pairs, so headers are copied only for a fork of a new kind.
            if let Some((kind, lower, higher)) = fork
                && lower.view == higher.view
                && !kinds.contains(&kind)
                && let Some(linking) =
                    ancestors.get(..higher.height.0.saturating_sub(lower.height.0) as usize)
                && linking.last().is_some_and(|lowest| lowest.parent != lower.digest)
            {
                chain.extend(linking.iter().rev().copied());
            }
            if let Some(evidence) = Evidence::from_statements(epoch, *first, *second, chain)
                && kinds.insert(evidence.kind)
            {
                tracing::debug!(?evidence, "honest nodes received a conflict");
            }
        }
    }
    kinds
}

#[cfg(test)]
mod tests {
    use nuvale_consensus::Vote;
    use nuvale_execution::fixtures::Branch;
    use nuvale_types::fixtures::build_committee;
    use nuvale_types::{Height, Signature, View};

    use super::*;

    #[test]
    fn a_flood_excuses_only_the_later_votes_of_an_epoch_that_is_not_reached() {
        let epochs = EpochChain::new(build_committee(4, 1).configuration().clone()).unwrap();
        let block = BlockId { view: View(1), height: Height(1), digest: Digest::ZERO };
        let vote = Vote { block, signature: Signature::ZERO, proposal_signature: Signature::ZERO };
        for (epoch, expected_count) in
            [(Epoch(0), 2 * (MAX_EARLY_VOTE_COUNT + 2)), (Epoch(1), MAX_EARLY_VOTE_COUNT)]
        {
            let mut observations = Observations::default();
            for vote_count in [1, MAX_EARLY_VOTE_COUNT, 1] {
                let message = Message::Votes(vec![vote; vote_count]);
                observations.observe_message(NodeId(0), &Envelope { epoch, message }, &epochs);
            }
            assert_eq!(observations.iter_recent().count(), expected_count);
        }
    }

    /// Hashing the linking headers of each pair would take about 10^9 digests.
    #[test]
    fn a_fork_is_found_among_millions_of_pairs() {
        let branch = Branch::new(build_committee(4, 1)).add_entries(&["a"]);
        let build_child = |parent: &Header| {
            Some(Header {
                parent: parent.compute_digest(),
                height: parent.height.next(),
                ..*parent
            })
        };
        let chain = std::iter::successors(branch.find_tip_header().copied(), build_child);
        let headers = BTreeMap::from_iter(chain.take(4000).map(|it| (it.compute_digest(), it)));
        for has_fork in [false, true] {
            // No two votes have one height, so only the headers show the fork.
            let build_vote = |header: &Header| {
                let mut block = header.compute_id();
                if has_fork && block.height.0.is_multiple_of(2) {
                    block.digest = Digest::ZERO;
                }
                let statement = Statement::Vote(block);
                SignedStatement { node_id: NodeId(0), statement, signature: Signature::ZERO }
            };
            let votes = Vec::from_iter(headers.values().map(build_vote));
            assert_eq!(
                find_conflict_kinds(Epoch(0), &votes, &headers, &BTreeMap::new()),
                BTreeSet::from_iter(has_fork.then_some(EvidenceKind::ConflictingVotes))
            );
        }
    }
}
