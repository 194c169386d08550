//! Tells a faulty node from a faulty ledger, for a source that may read from any node.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use nuvale_execution::{BlockKey, CommittedState};
use nuvale_types::NodeId;

use crate::copy::Interruption;
use crate::source::{INITIAL_RATE_WINDOW, Items};
use crate::{AuditError, NodeDefect, NodeSource};

/// After a defect, the audit continues on one node at a time, so that each later defect is that
/// node's. A defect is the ledger's once `max_faulty + 1` current voters show it at one position.
pub(crate) struct Failover {
    source: NodeSource,
    /// The voting nodes that have not failed in this round, in the order in which they are tried.
    remaining_nodes: VecDeque<NodeId>,
    /// The last committed block at the start of each round that failures have started.
    round_starts: Vec<BlockKey>,
    turns: Turns,
    pinned_node: Option<NodeId>,
    /// The nodes that sent records of the current pipeline.
    senders: Vec<NodeId>,
    /// The last block before a signed loss's missing ones, and the untried nodes that serve the next.
    lost_block_holders: Option<(BlockKey, Vec<NodeId>)>,
    pub defects: Vec<NodeDefect>,
}

impl Failover {
    pub fn new(source: NodeSource) -> Self {
        let (remaining_nodes, round_starts, turns, senders, defects) = Default::default();
        let (pinned_node, lost_block_holders) = (None, None);
        Self {
            source,
            remaining_nodes,
            round_starts,
            turns,
            pinned_node,
            senders,
            lost_block_holders,
            defects,
        }
    }

    /// The audit continues on any node.
    pub fn unpin_node(&mut self) {
        (self.remaining_nodes, self.round_starts, self.pinned_node) = Default::default();
        self.turns.started_at = None;
    }

    pub fn record_sender(&mut self, node_id: NodeId) {
        if !self.senders.contains(&node_id) {
            self.senders.push(node_id);
        }
    }

    pub fn keep_sender(&mut self, node_id: Option<NodeId>) {
        self.senders = node_id.into_iter().collect();
    }

    pub fn describe_senders(&self) -> Option<String> {
        let names: Vec<_> = self.senders.iter().map(|node_id| format!("node {node_id}")).collect();
        (!names.is_empty()).then(|| names.join(" or "))
    }

    /// Returns the items that follow `state` on another node, or else the audit's result.
    pub fn handle_interruption(
        &mut self,
        interruption: Interruption,
        state: &CommittedState,
    ) -> Result<Items, Interruption> {
        let committee = self.source.get_epochs().current().clone();
        match &interruption {
            Interruption::Finding(finding) => {
                let (node_id, finding) = (self.pinned_node, finding.clone());
                let position = finding.position;
                self.defects.push(NodeDefect { node_id, finding });
                let equal = self.defects.iter().filter(|it| it.finding.position == position);
                let node_ids = BTreeSet::from_iter(equal.filter_map(|defect| defect.node_id));
                if node_ids.len() > committee.quorums().max_faulty
                    && self.source.confirm_committee().is_some_and(|current| {
                        let voter_ids =
                            node_ids.iter().filter(|id| current.get_voter(**id).is_ok());
                        voter_ids.count() > current.quorums().max_faulty
                    })
                {
                    return Err(interruption);
                }
            }
            // Every node may be slow, as on a slow link.
            Interruption::Error(AuditError::SlowNode { .. }) => {
                self.turns.slow_count += 1;
                match self.remaining_nodes.is_empty() {
                    true => self.round_starts.clear(),
                    false => self.remaining_nodes.extend(self.pinned_node),
                }
            }
            // The client has already asked every node.
            Interruption::Error(AuditError::Client(_)) if self.pinned_node.is_none() => {
                return Err(interruption);
            }
            Interruption::Error(_) => {
                self.turns.failure_duration +=
                    self.turns.started_at.map_or(Duration::ZERO, |it| it.elapsed());
            }
        }
        let (tip, nodes) = (state.get_epoch_and_height(), &committee.configuration().nodes);
        // A node that has lacked earlier blocks may have the next ones.
        if self.remaining_nodes.is_empty()
            && self.round_starts.last() != Some(&tip)
            && self.round_starts.len() < nodes.len()
        {
            self.round_starts.push(tip);
            let mut node_ids = Vec::from_iter(nodes.iter().map(|node| node.id));
            node_ids.sort_by_key(|node_id| self.senders.contains(node_id));
            self.remaining_nodes = node_ids.into();
        }
        let Some(node_id) = self.remaining_nodes.pop_front() else {
            // The last interruption may be that of a faulty node.
            let (name, epoch, height) = (self.source.get_name(), tip.0, tip.1.next());
            return Err(AuditError::MissingBlock { name, epoch, height }.into());
        };
        Ok(self.start_turn(node_id, state))
    }

    /// J7: returns the items that follow `state` within a signed loss, if another node has restored them.
    pub fn find_restored_items(
        &mut self,
        interruption: &Interruption,
        state: &CommittedState,
    ) -> Option<Items> {
        // The client has already asked every node.
        if self.pinned_node.is_none()
            && matches!(interruption, Interruption::Error(AuditError::Client(_)))
        {
            return None;
        }
        let tip = state.get_epoch_and_height();
        self.lost_block_holders.take_if(|(probed_tip, _)| *probed_tip != tip);
        let list_holders = || (tip, self.source.list_block_holders(tip.0, tip.1.next()));
        let node_id = self.lost_block_holders.get_or_insert_with(list_holders).1.pop()?;
        Some(self.start_turn(node_id, state))
    }

    fn start_turn(&mut self, node_id: NodeId, state: &CommittedState) -> Items {
        self.pinned_node = Some(node_id);
        self.senders.clear();
        self.turns.started_at = Some(Instant::now());
        let node_count = self.source.get_epochs().current().configuration().nodes.len();
        self.source.pin_node(node_id, self.turns.get_rate_window(node_count)).read_from(state)
    }
}

/// Of the nodes to which the audit has been pinned.
#[derive(Default)]
struct Turns {
    slow_count: usize,
    /// The sum over the turns that have ended with another error.
    failure_duration: Duration,
    started_at: Option<Instant>,
}

impl Turns {
    /// It doubles after a slow turn of each node, so that the turns outlast any run of uncommitted blocks.
    /// It also outlasts the failures, or a slow node with the only copy would get a small share of the time.
    fn get_rate_window(&self, node_count: usize) -> Duration {
        let factor = 2u32.saturating_pow((self.slow_count / node_count) as u32);
        (INITIAL_RATE_WINDOW * factor).max(self.failure_duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_gets_as_much_time_as_the_failures_of_the_others_have_taken() {
        let mut turns = Turns { slow_count: 4, ..Turns::default() };
        assert_eq!(turns.get_rate_window(4), 2 * INITIAL_RATE_WINDOW);
        turns.failure_duration = 6 * INITIAL_RATE_WINDOW;
        assert_eq!(turns.get_rate_window(4), turns.failure_duration);
    }
}
