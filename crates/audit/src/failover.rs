//! Tells a faulty node from a faulty ledger, for a source that may read from any node.

use std::collections::VecDeque;

use nuvale_execution::CommittedState;
use nuvale_types::NodeId;

use crate::copy::Interruption;
use crate::source::Items;
use crate::{AuditError, NodeDefect, NodeSource};

/// After a defect, the audit continues on one node at a time, so that each later defect is that
/// node's. A defect is the ledger's once `max_faulty + 1` nodes show it at one position.
pub(crate) struct Failover {
    source: NodeSource,
    /// The voting nodes that are not tried yet. `None` before the first defect.
    remaining_nodes: Option<VecDeque<NodeId>>,
    pinned_node: Option<NodeId>,
    /// The nodes that sent records of the current pipeline.
    senders: Vec<NodeId>,
    pub defects: Vec<NodeDefect>,
}

impl Failover {
    pub fn new(source: NodeSource) -> Self {
        let (senders, defects) = Default::default();
        Self { source, remaining_nodes: None, pinned_node: None, senders, defects }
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
                let is_equal = |defect: &&NodeDefect| {
                    defect.node_id.is_some() && defect.finding.position == position
                };
                if self.defects.iter().filter(is_equal).count() > committee.quorums().max_faulty {
                    return Err(interruption);
                }
            }
            // The client has already asked every node.
            Interruption::Error(AuditError::Client(_)) if self.pinned_node.is_none() => {
                return Err(interruption);
            }
            Interruption::Error(_) => {}
        }
        let remaining_nodes = self.remaining_nodes.get_or_insert_with(|| {
            let mut node_ids: Vec<_> =
                committee.configuration().nodes.iter().map(|node| node.id).collect();
            node_ids.sort_by_key(|node_id| self.senders.contains(node_id));
            node_ids.into()
        });
        let Some(node_id) = remaining_nodes.pop_front() else { return Err(interruption) };
        self.pinned_node = Some(node_id);
        self.senders.clear();
        Ok(self.source.pin_node(node_id).read_from(state))
    }
}
