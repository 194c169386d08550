//! C6 on every small case. A case is the survivors' reports. Its executions are all votes of the lost
//! nodes that could have produced those reports, where each broken enclave votes for every block.
//!
//! ```text
//! view 1:  genesis - A - B - C - D      `prepared` of B, C, X and Y is A, that of D is C,
//!                     \- X - Y          and that of Z is X
//!                         \- Z
//! view 2:  one block on A, B or X
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::fixtures::{Branch, Tampering};
use nuvale_execution::{LogRecord, Recovered};
use nuvale_recovery::{RebuildError, RebuiltChain, get_min_survivor_count};
use nuvale_types::fixtures::{build_certificate, build_committee_with_version};
use nuvale_types::{
    Committee, Digest, FormatVersion, Height, Lock, NodeId, VerifiedCertificate, View,
};
use rayon::prelude::*;

use crate::{assert_true_snapshot, count_outcomes, get_tip, list_multisets};

/// A set of blocks. Bit `index` stands for the tip of `Tree::branches[index]`.
type BlockSet = u16;

const GENESIS: usize = 0;
const A: usize = 1;
const B: usize = 2;
const C: usize = 3;
const X: usize = 5;
const FIRST_OF_VIEW_2: usize = 8;
/// Leads view 1.
const LEADER: NodeId = NodeId(1);

/// The node count and the format version.
type Cluster = (u16, FormatVersion);

const FOUR_NODES: Cluster = (4, FormatVersion::V2);
const SEVEN_NODES: Cluster = (7, FormatVersion::V1);
const SEVEN_NODES_WITH_ECHOES: Cluster = (7, FormatVersion::V2);

struct Tree {
    committee: Committee,
    branches: Vec<Branch>,
    /// Each block with its ancestors.
    chains: Vec<BlockSet>,
    prepared_indexes: Vec<usize>,
    /// A one-round certificate for each block.
    certificates: BTreeMap<usize, VerifiedCertificate>,
}

/// What one node did.
#[derive(Clone)]
struct Log {
    last_vote: usize,
    held: BlockSet,
    /// The blocks for which the log has a one-round certificate.
    certified: BlockSet,
    report: Recovered,
    lock: Option<Arc<Lock>>,
}

fn iter_indexes(set: BlockSet) -> impl Iterator<Item = usize> {
    (0..BlockSet::BITS as usize).filter(move |index| set & 1 << index != 0)
}

impl Tree {
    fn new((node_count, format_version): Cluster) -> Self {
        let committee = build_committee_with_version(node_count, 1, format_version);
        let genesis = Branch::new(committee.clone());
        let a = genesis.add_entries(&["a"]);
        let (b, x) = (a.add_entries(&["b"]), a.add_entries(&["x"]));
        let (c, y, z) =
            (b.add_pipelined_entry("c"), x.add_pipelined_entry("y"), x.add_entries(&["z"]));
        let d = c.add_entries(&["d"]);
        let view_2 = [&a, &b, &x].map(|base| base.enter_view(View(2)).add_entries(&["later"]));
        let branches: Vec<_> = [genesis, a, b, c, d, x, y, z].into_iter().chain(view_2).collect();
        let certify_block = |index: usize| {
            let header = *branches[index].find_tip_header().unwrap();
            let certificate =
                build_certificate(&committee, header, committee.quorums().fast_quorum);
            (index, certificate.verify(&committee).unwrap())
        };
        let certificates = (A..branches.len()).map(certify_block).collect();
        let mut tree = Self {
            committee,
            branches,
            certificates,
            chains: Vec::new(),
            prepared_indexes: Vec::new(),
        };
        for branch in &tree.branches {
            let indexes = branch.iter_full_blocks().map(|block| tree.find_index(block.id.digest));
            let chain = indexes.fold(1 << GENESIS, |chain, index| chain | 1 << index);
            let prepared =
                branch.find_tip_header().map(|header| tree.find_index(header.prepared.digest));
            tree.chains.push(chain);
            tree.prepared_indexes.push(prepared.unwrap_or(GENESIS));
        }
        tree
    }

    fn find_index(&self, digest: Digest) -> usize {
        self.branches.iter().position(|branch| branch.get_tip().digest == digest).unwrap()
    }

    /// A node may also have logged a block that it has not voted for, or the certificate of its vote.
    fn list_logs(&self) -> Vec<Log> {
        let plain = (0..self.branches.len()).map(|vote| (vote, vote, false));
        let unvoted = [(B, X, false), (X, B, false), (A, X, false)];
        let others = unvoted.into_iter().chain([(B, B, true), (C, C, true), (X, X, true)]);
        let build_log = |(last_vote, other, is_certified): (usize, usize, bool)| {
            let mut replay = self.branches[last_vote].start_replay();
            let tip = self.branches[other].iter_full_blocks().last();
            let record = tip.map(|tip| match is_certified {
                true => {
                    let count = self.committee.quorums().fast_quorum;
                    LogRecord::Certificate(
                        build_certificate(&self.committee, tip.block.header, count).into(),
                    )
                }
                false => LogRecord::Block(tip),
            });
            record.into_iter().for_each(|record| drop(replay.push_record(record).unwrap()));
            let held = self.chains[last_vote] | self.chains[other];
            let certified = BlockSet::from(is_certified) << last_vote;
            let voted = &self.branches[last_vote];
            let lock =
                voted.find_tip_header().map(|header| crate::locks::build_lock(voted, header));
            Log { last_vote, held, certified, report: replay.finish(), lock }
        };
        plain.chain(others).map(build_log).collect()
    }

    /// The blocks that the honest nodes' `last_votes` can commit, or `None` if these votes cannot have
    /// produced the blocks `held` and the certificates `certified`.
    fn find_committable(
        &self,
        last_votes: &[usize],
        held: BlockSet,
        certified: BlockSet,
    ) -> Option<BlockSet> {
        let (quorums, threshold) =
            (self.committee.quorums(), self.committee.get_one_round_threshold());
        let count_votes = |block: usize| {
            let voters = last_votes.iter().filter(|vote| self.chains[**vote] & 1 << block != 0);
            quorums.max_faulty + voters.count()
        };
        let existing = last_votes.iter().fold(held, |set, vote| set | self.chains[*vote]);
        let get_committed = |block: usize| match count_votes(block) {
            count if count >= threshold => self.chains[block],
            count if count >= quorums.quorum => self.chains[self.prepared_indexes[block]],
            _ => 0,
        };
        let committable = iter_indexes(existing).fold(0, |set, block| set | get_committed(block));
        let is_justified = |block: usize| match block {
            // V4 and V5: a view has one base, which extends every commit of earlier views.
            FIRST_OF_VIEW_2.. => {
                (existing >> FIRST_OF_VIEW_2).count_ones() == 1
                    && committable & !self.chains[block] == 0
            }
            _ => {
                let prepared = self.prepared_indexes[block];
                prepared == GENESIS || count_votes(prepared) >= quorums.quorum
            }
        };
        let is_possible = iter_indexes(existing).all(is_justified)
            && iter_indexes(certified).all(|block| count_votes(block) >= threshold);
        is_possible.then_some(committable)
    }

    /// S8: whether the locks of these votes can exist. Those of view 1 lie on one chain.
    fn are_locks_possible(&self, last_votes: &[usize]) -> bool {
        let of_view_1 = last_votes.iter().filter(|vote| **vote < FIRST_OF_VIEW_2);
        let locked = of_view_1.fold(0, |set, vote| set | self.chains[*vote]);
        !self.committee.has_echo_round() || self.chains.iter().any(|chain| locked & !chain == 0)
    }

    /// The blocks that are acknowledged in some execution, or `None` if no execution gives the logs.
    fn find_acknowledged(&self, honest: &[&Log], faulty: Option<&Log>) -> Option<BlockSet> {
        let logs = || honest.iter().copied().chain(faulty);
        let held = logs().fold(0, |set, log| set | log.held);
        let certified = logs().fold(0, |set, log| set | log.certified);
        let quorums = self.committee.quorums();
        let lost_count = quorums.node_count - quorums.max_faulty - honest.len();
        let executions =
            list_multisets(self.branches.len(), lost_count).into_iter().filter_map(|mut votes| {
                votes.extend(honest.iter().map(|log| log.last_vote));
                let locked =
                    Vec::from_iter(votes.iter().copied().chain(faulty.map(|it| it.last_vote)));
                self.find_committable(&votes, held, certified)
                    .filter(|_| self.are_locks_possible(&locked))
            });
        executions.reduce(|all, committable| all | committable)
    }

    /// Each assignment of logs that gives the same reports as `logs`. A report states no vote.
    fn list_equivalent_logs<'log>(all_logs: &'log [Log], logs: &[&Log]) -> Vec<Vec<&'log Log>> {
        logs.iter().fold(vec![Vec::new()], |prefixes, log| {
            let is_equivalent = |it: &&Log| (it.held, it.certified) == (log.held, log.certified);
            let extend_prefixes =
                |it| prefixes.iter().map(move |prefix| [&prefix[..], &[it]].concat());
            all_logs.iter().filter(is_equivalent).flat_map(extend_prefixes).collect()
        })
    }

    /// Whether one chain has every block that an execution with one of `assignments` acknowledges.
    fn is_decidable(&self, assignments: &[Vec<&Log>], description: &str) -> bool {
        let find_acknowledged = |logs: &Vec<&Log>| match logs.len()
            - get_min_survivor_count(&self.committee)
        {
            0 => self.find_acknowledged(logs, None),
            1 => (0..logs.len())
                .filter_map(|index| {
                    let honest = [&logs[..index], &logs[index + 1..]].concat();
                    self.find_acknowledged(&honest, Some(logs[index]))
                })
                .reduce(|all, acknowledged| all | acknowledged),
            count => panic!("{description}: {count} spare reports, and the leader's is not named"),
        };
        let acknowledged =
            assignments.iter().filter_map(find_acknowledged).reduce(|all, it| all | it);
        let acknowledged = acknowledged.expect("the case has an execution");
        self.chains.iter().any(|chain| acknowledged & !chain == 0)
    }

    /// Follows the manual: leaves out each report that the rebuild names, and repeats it.
    fn check_case(&self, case: &Case<'_>) -> &'static str {
        // The honest survivors are never the leader, which equivocates.
        let honest_ids =
            (0..).map(NodeId).filter(|id| *id != LEADER && !case.faulty_ids.contains(id));
        let mut logs: BTreeMap<_, _> = honest_ids.zip(case.honest.iter().copied()).collect();
        let mut survivors: BTreeMap<_, _> =
            logs.iter().map(|(id, log)| (*id, log.report.clone())).collect();
        survivors.extend(case.faulty_ids.iter().map(|id| (*id, case.faulty_report.clone())));
        logs.extend(case.faulty_ids.iter().map(|id| (*id, case.faulty_log)));
        let (mut outcome, description) = ("planned", &case.description);
        let chain = loop {
            let locks = Vec::from_iter(survivors.keys().filter_map(|id| logs[id].lock.clone()));
            let rebuilt = RebuiltChain::from_logs(&survivors, &locks, &[]);
            match rebuilt.and_then(|it| it.find_dropped_fork().cloned().map_or(Ok(it), Err)) {
                Ok(chain) => break chain,
                Err(RebuildError::Ambiguous { height, .. }) => {
                    // No execution need give a tampered report to an honest node.
                    let has_faulty = case.faulty_ids.iter().any(|id| survivors.contains_key(id));
                    if self.committee.has_echo_round() {
                        // A true lock decides every fork that has an acknowledged branch.
                        let mut blocks = iter_indexes(case.acknowledged);
                        assert!(
                            blocks.all(|it| self.branches[it].get_tip().height < height),
                            "{description}"
                        );
                    } else if !(case.is_tampered && has_faulty) {
                        let remaining = Vec::from_iter(survivors.keys().map(|id| logs[id]));
                        let assignments = Self::list_equivalent_logs(case.all_logs, &remaining);
                        assert!(
                            !self.is_decidable(&assignments, description),
                            "{description}: the rebuild refuses, although one chain is safe"
                        );
                    }
                    self.check_dropped_fork(case, &survivors);
                    self.check_receipts(case, &survivors, height);
                    return "ambiguous";
                }
                Err(RebuildError::DisputedStreamHeads { .. }) if case.has_false_heads => {
                    return "disputed";
                }
                Err(error) => {
                    let named =
                        error.find_faulty_survivor().filter(|id| case.faulty_ids.contains(id));
                    survivors.remove(&named.unwrap_or_else(|| panic!("{description}: {error}")));
                    outcome = "planned without a named report";
                }
            }
        };
        self.assert_kept(&chain, case.acknowledged, description);
        outcome
    }

    fn assert_kept(&self, chain: &RebuiltChain, acknowledged: BlockSet, description: &str) {
        let tip_index = self.find_index(get_tip(chain).digest);
        assert_true_snapshot(chain, &self.branches[tip_index].blocks, description);
        let kept = self.chains[tip_index];
        assert_eq!(acknowledged & !kept, 0, "{description}: the plan drops these blocks");
    }

    /// A plan that drops a fork counts no uncertified entry, so no acknowledged block may conflict with it.
    fn check_dropped_fork(&self, case: &Case<'_>, survivors: &BTreeMap<NodeId, Recovered>) {
        let chain = RebuiltChain::from_logs(survivors, &[], &[]).unwrap();
        let tip_index = self.find_index(get_tip(&chain).digest);
        for block in iter_indexes(case.acknowledged & !self.chains[tip_index]) {
            assert_ne!(self.chains[block] & 1 << tip_index, 0, "{}", case.description);
        }
    }

    /// A receipt of either branch decides a refusal, and the plan keeps all that the branch may have
    /// acknowledged.
    fn check_receipts(
        &self,
        case: &Case<'_>,
        survivors: &BTreeMap<NodeId, Recovered>,
        fork_height: Height,
    ) {
        for block in iter_indexes(case.acknowledged)
            .filter(|it| self.branches[*it].get_tip().height == fork_height)
        {
            let certificates = [self.certificates[&block].clone()];
            let chain = crate::rebuild_logs(survivors, &certificates).expect(&case.description);
            assert_eq!(chain.find_resolved_equivocation().map(|it| it.leader_id), Some(LEADER));
            let branch =
                iter_indexes(case.acknowledged).filter(|it| self.chains[*it] & 1 << block != 0);
            self.assert_kept(&chain, branch.fold(0, |set, it| set | 1 << it), &case.description);
        }
    }
}

struct Case<'log> {
    all_logs: &'log [Log],
    honest: &'log [&'log Log],
    faulty_ids: &'log [NodeId],
    /// The log that the faulty survivors claim, before any tampering.
    faulty_log: &'log Log,
    faulty_report: &'log Recovered,
    is_tampered: bool,
    has_false_heads: bool,
    acknowledged: BlockSet,
    description: String,
}

/// The distinct reports that tampering with `log` gives, the true one included.
fn list_tampered_reports(log: &Log) -> Vec<(Option<Tampering>, Recovered)> {
    let mut reports = vec![(None, log.report.clone())];
    for tampering in Tampering::ALL {
        let report = tampering.apply(log.report.clone());
        let is_known = reports.iter().any(|(_, known)| {
            (known.state.encode(), &known.recent_blocks, &known.uncommitted_blocks)
                == (report.state.encode(), &report.recent_blocks, &report.uncommitted_blocks)
        });
        reports.extend((!is_known).then_some((Some(tampering), report)));
    }
    reports
}

/// The fewest honest survivors, with the same false report from each of `faulty_ids`.
fn check_cases(cluster: Cluster, faulty_ids: &[NodeId]) -> BTreeMap<&'static str, usize> {
    let tree = Tree::new(cluster);
    let logs = tree.list_logs();
    let mut faulty_logs: Vec<_> =
        logs.iter().map(|log| (log, list_tampered_reports(log))).collect();
    if faulty_ids.is_empty() {
        faulty_logs.truncate(1);
    }
    let check_survivors = |indexes: Vec<usize>| {
        let honest: Vec<_> = indexes.iter().map(|index| &logs[*index]).collect();
        let mut outcomes = Vec::new();
        for (faulty_index, (faulty, reports)) in faulty_logs.iter().enumerate() {
            let Some(acknowledged) = tree.find_acknowledged(&honest, Some(faulty)) else {
                continue;
            };
            outcomes.extend(reports.iter().map(|(tampering, faulty_report)| {
                tree.check_case(&Case {
                    all_logs: &logs,
                    honest: &honest,
                    faulty_ids,
                    faulty_log: faulty,
                    faulty_report,
                    is_tampered: tampering.is_some(),
                    has_false_heads: matches!(
                        tampering,
                        Some(Tampering::OmitStreamHeads | Tampering::AddStreamHead)
                    ),
                    acknowledged,
                    description: format!("logs {indexes:?} and {faulty_index} with {tampering:?}"),
                })
            }));
        }
        outcomes
    };
    let cases = list_multisets(logs.len(), get_min_survivor_count(&tree.committee));
    let counts = count_outcomes(cases.into_par_iter().flat_map_iter(check_survivors).collect());
    eprintln!("{cluster:?}, faulty survivors {faulty_ids:?}: {counts:?}");
    counts
}

#[test]
fn honest_survivors_keep_every_acknowledged_block() {
    for cluster in [FOUR_NODES, SEVEN_NODES, SEVEN_NODES_WITH_ECHOES] {
        assert!(check_cases(cluster, &[])["planned"] > 0);
    }
}

#[test]
fn a_certificate_does_not_hide_the_equivocation_of_a_surviving_leader() {
    for cluster in [FOUR_NODES, SEVEN_NODES, SEVEN_NODES_WITH_ECHOES] {
        let tree = Tree::new(cluster);
        let logs = tree.list_logs();
        let log = logs.iter().find(|log| log.held == tree.chains[B] | tree.chains[X]).unwrap();
        let node_ids = (LEADER.0..).map(NodeId).take(get_min_survivor_count(&tree.committee));
        let survivors = node_ids.map(|id| (id, log.report.clone())).collect();
        let result = crate::rebuild_logs(&survivors, &[tree.certificates[&X].clone()]);
        assert!(matches!(result, Err(RebuildError::Ambiguous { leader_id: LEADER, .. })));
    }
}

#[test]
fn a_false_report_of_the_leader_drops_no_block_and_blames_no_other() {
    for cluster in [FOUR_NODES, SEVEN_NODES, SEVEN_NODES_WITH_ECHOES] {
        assert!(check_cases(cluster, &[LEADER])["planned without a named report"] > 0);
    }
}

#[test]
fn a_false_report_of_a_follower_drops_no_block_and_blames_no_other() {
    assert!(check_cases(SEVEN_NODES, &[NodeId(6)])["ambiguous"] > 0);
    assert!(check_cases(SEVEN_NODES_WITH_ECHOES, &[NodeId(6)])["planned"] > 0);
}

#[test]
fn two_equal_false_reports_among_five_drop_no_block_and_blame_no_other() {
    for cluster in [SEVEN_NODES, SEVEN_NODES_WITH_ECHOES] {
        assert!(check_cases(cluster, &[LEADER, NodeId(6)])["disputed"] > 0);
    }
}
