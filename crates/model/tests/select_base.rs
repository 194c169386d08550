//! The model's V4 equals the production `select_base` on every report set of every reachable state.

use nuvale_consensus::{BlockKey, ReportedChain, Selection, select_base};
use nuvale_model::{Action, BlockIndex, Report, Scope, State};
use nuvale_types::fixtures::build_committee_with_version;
use nuvale_types::{Committee, Digest, FormatVersion, Height, NodeId, View};
use stateright::{Checker, Model, Property};

fn build_key(state: &State, block: BlockIndex) -> BlockKey {
    (Height(state.get_block(block).height.into()), Digest([block; 32]))
}

fn build_chain(state: &State, report: &Report) -> ReportedChain {
    let voted = state.get_block(report.last_vote);
    let find_parent =
        |block: &BlockIndex| (*block != voted.prepared).then(|| state.get_block(*block).parent);
    let chain = std::iter::successors(Some(report.last_vote), find_parent);
    let mut blocks: Vec<_> = chain.map(|block| build_key(state, block)).collect();
    blocks.reverse();
    ReportedChain {
        node_id: NodeId(report.node_index as u16),
        view: View(voted.view.into()),
        blocks,
    }
}

fn is_selection_equal(
    Comparison(scope, committee): &Comparison,
    state: &State,
    reports: &[Report],
) -> bool {
    let get_leader = |view: View| {
        let block = state.blocks.iter().find(|block| u64::from(block.view) == view.0).unwrap();
        NodeId(scope.get_leader_index(block.leader) as u16)
    };
    let chains: Vec<_> = reports.iter().map(|report| build_chain(state, report)).collect();
    let expected = match scope.select_base(state, reports) {
        nuvale_model::Selection::Base(base) => Selection::Base(build_key(state, base)),
        // Only a broken leader signs two chains.
        nuvale_model::Selection::ReplaceLeader => Selection::ReplaceReport(NodeId(0)),
    };
    select_base(&chains.iter().collect::<Vec<_>>(), committee.get_min_report_count(), get_leader)
        == expected
}

/// The transitions of a scope, with the comparison as the only property.
struct Comparison(Scope, Committee);

impl Model for Comparison {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        self.0.init_states()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.0.actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        self.0.next_state(state, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("both select the same base", |comparison: &Self, state| {
            let mut is_equal = true;
            comparison.0.visit_report_sets(state, |reports| {
                is_equal &= is_selection_equal(comparison, state, reports);
            });
            is_equal
        })]
    }
}

fn compare_in_scope(scope: Scope, thread_count: usize) {
    let scope = scope.reduce();
    let format_version = if scope.has_echo_round { FormatVersion::V2 } else { FormatVersion::V1 };
    let committee =
        build_committee_with_version(scope.quorums.node_count as u16, 1, format_version);
    assert_eq!(committee.quorums(), scope.quorums);
    let checker = Comparison(scope, committee).checker().threads(thread_count).spawn_dfs().join();
    println!("{scope:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn production_selects_the_same_base() {
    compare_in_scope(Scope::new(4, 1, 4), 2);
    compare_in_scope(Scope::new(7, 2, 3), 2);
    compare_in_scope(Scope::new(9, 2, 2), 2);
}

#[test]
#[ignore = "takes minutes"]
fn production_selects_the_same_base_in_larger_scopes() {
    compare_in_scope(Scope::new(4, 1, 6), 8);
    compare_in_scope(Scope::new(7, 2, 4), 8);
    compare_in_scope(Scope::new(9, 2, 3), 8);
}
