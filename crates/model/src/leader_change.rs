//! Reports, the selection of a base, and view certificates.

use crate::state::NextProposal;
use crate::{Action, BlockIndex, BlockSet, GENESIS, Leader, Mutation, Scope, State};

/// V2. Broken enclaves have the lowest values of `node_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub node_index: usize,
    pub last_vote: BlockIndex,
}

/// The result of V4.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection {
    Base(BlockIndex),
    /// The report of the leader that signed two chains must be replaced.
    ReplaceLeader,
}

impl Scope {
    /// V4. A report contains its vote's `prepared` block and the blocks from there to the vote.
    pub fn select_base(&self, state: &State, reports: &[Report]) -> Selection {
        let get_height = |block: &BlockIndex| state.get_block(*block).height;
        let votes: BlockSet = reports.iter().map(|report| report.last_vote).collect();
        let newest = state.get_block(votes.iter().last().expect("a quorum is not empty"));
        let in_highest_view =
            || votes.iter().filter(|vote| state.get_block(*vote).view == newest.view);
        let prepared = in_highest_view()
            .map(|vote| state.get_block(vote).prepared)
            .max_by_key(get_height)
            .filter(|_| !self.has(Mutation::IgnorePrepared))
            .unwrap_or(GENESIS);
        // The highest `prepared` is not below a report's own, so every ancestor from there counts.
        let contains = |vote: BlockIndex, block| state.get_block(vote).chain.contains(block);
        let candidates: BlockSet =
            in_highest_view().filter(|vote| contains(*vote, prepared)).collect();
        let has_fork = !state.is_one_chain(candidates);
        if self.has(Mutation::AlwaysLongestChain) {
            return Selection::Base(candidates.iter().max_by_key(get_height).unwrap_or(prepared));
        }
        let leader_index = self.get_leader_index(newest.leader);
        if has_fork
            && reports.iter().any(|report| report.node_index == leader_index)
            && !self.has(Mutation::KeepLeaderReport)
        {
            return Selection::ReplaceLeader;
        }
        let has_enough_reports = |block: &BlockIndex| {
            let votes = reports.iter().map(|report| report.last_vote);
            let support =
                votes.filter(|vote| candidates.contains(*vote) && contains(*vote, *block));
            match has_fork {
                true => 2 * support.count() > self.quorums.quorum,
                false => support.count() >= self.get_min_report_count(),
            }
        };
        let descendants = state.find_blocks(|block| block.chain.contains(prepared));
        Selection::Base(
            descendants
                .iter()
                .filter(has_enough_reports)
                .max_by_key(get_height)
                .unwrap_or(prepared),
        )
    }

    /// The `node_index` of the leader. Broken enclaves are interchangeable, so the first one leads.
    pub fn get_leader_index(&self, leader: Leader) -> usize {
        match leader {
            Leader::Broken => 0,
            Leader::Intact => self.get_broken_count(),
        }
    }

    /// Calls `visit` with every set of `quorum` valid reports for the next view.
    pub fn visit_report_sets(&self, state: &State, mut visit: impl FnMut(&[Report])) {
        let reportable = state.find_blocks(|block| block.is_reportable);
        let stale_votes: BlockSet =
            self.has(Mutation::AcceptStaleReport).then_some(GENESIS).into_iter().collect();
        let mut votes_by_node = vec![reportable; self.get_broken_count()];
        // E2: an intact enclave attests its true last vote.
        votes_by_node.extend(
            state
                .voters
                .iter()
                .map(|voter| BlockSet(stale_votes.with(voter.last_vote).0 & reportable.0)),
        );
        self.extend_reports(
            &votes_by_node,
            &mut Vec::with_capacity(self.quorums.quorum),
            &mut visit,
        );
    }

    fn extend_reports(
        &self,
        votes_by_node: &[BlockSet],
        reports: &mut Vec<Report>,
        visit: &mut impl FnMut(&[Report]),
    ) {
        let missing_count = self.quorums.quorum - reports.len();
        if missing_count == 0 {
            return visit(reports);
        }
        let first_index = reports.last().map_or(0, |report| report.node_index + 1);
        for node_index in first_index..=votes_by_node.len() - missing_count {
            for last_vote in votes_by_node[node_index].iter() {
                reports.push(Report { node_index, last_vote });
                self.extend_reports(votes_by_node, reports, visit);
                reports.pop();
            }
        }
    }

    /// V5: the blocks for which `quorum` nodes would sign a view start in the next view. A
    /// malicious host signs any base, and an honest one only a result of V4.
    pub(crate) fn find_certifiable_bases(&self, state: &State) -> BlockSet {
        if self.get_malicious_count() >= self.quorums.quorum {
            return state.find_blocks(|_| true);
        }
        let mut bases = BlockSet::default();
        self.visit_report_sets(state, |reports| {
            // The set with the leader's report replaced is visited too.
            if let Selection::Base(base) = self.select_base(state, reports) {
                bases = bases.with(base);
            }
        });
        bases
    }

    /// V1 is omitted: the view may change at any time, to any leader.
    pub(crate) fn list_view_changes(&self, state: &State, actions: &mut Vec<Action>) {
        let certifiable = self.find_certifiable_bases(state);
        // E1: each intact enclave signs one view start per view.
        let most_certificates =
            state.voters.len() / (self.quorums.quorum - self.get_broken_count());
        let leaders: &[_] =
            if self.is_reduced { &[Leader::Broken] } else { &[Leader::Broken, Leader::Intact] };
        for bases in (0..=certifiable.0).map(BlockSet) {
            if bases.is_subset(certifiable)
                && (usize::from(self.is_reduced)..=most_certificates).contains(&bases.count())
            {
                actions.extend(leaders.iter().map(|&leader| Action::EnterView { leader, bases }));
            }
        }
    }
}

impl State {
    pub(crate) fn enter_view(&mut self, leader: Leader, bases: BlockSet) {
        self.view += 1;
        (self.leader, self.bases, self.next_proposal) = (leader, bases, NextProposal::Any);
        self.voters.iter_mut().for_each(|voter| voter.next_echo = NextProposal::Any);
    }
}
