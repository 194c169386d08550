//! Spreads batches, proposals and certificates over two hops in large clusters.
//!
//! Nodes form about √n groups. An origin sends each batch to its own group and to one node of every
//! other group, which forwards it. A node then exchanges batches with 2√n peers instead of n.

use nuvale_types::NodeId;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct RelayPlan {
    /// The other nodes of this node's group.
    pub neighbors: Vec<NodeId>,
    /// Each other group, starting with its preferred relay.
    pub remote_groups: Vec<Vec<NodeId>>,
    own_index: usize,
}

impl RelayPlan {
    /// `node_ids` includes `own_id`, and is the same on every node.
    pub fn new(node_ids: &[NodeId], own_id: NodeId) -> Self {
        let group_size = node_ids.len().isqrt().max(1);
        let own_index = node_ids.iter().position(|node_id| *node_id == own_id).unwrap_or(0);
        let mut plan = Self { own_index, ..Self::default() };
        // Groups differ in size by at most one node.
        let group_count = node_ids.len() / group_size;
        for group_index in 0..group_count {
            let mut group: Vec<_> =
                node_ids.iter().copied().skip(group_index).step_by(group_count).collect();
            if group.contains(&own_id) {
                group.retain(|node_id| *node_id != own_id);
                plan.neighbors = group;
            } else {
                // Nodes of equal rank relay for each other, so their connections carry data both ways.
                let rank = own_index / group_count % group.len();
                group.rotate_left(rank);
                plan.remote_groups.push(group);
            }
        }
        plan
    }

    /// The origins of a disconnected relay spread over all other nodes of its group.
    pub fn choose_relay(
        &self,
        group: &[NodeId],
        is_connected: impl Fn(&NodeId) -> bool,
    ) -> Option<NodeId> {
        group.first().copied().filter(&is_connected).or_else(|| {
            let connected: Vec<_> = group.iter().copied().filter(&is_connected).collect();
            self.own_index.checked_rem(connected.len()).map(|index| connected[index])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_receives_a_batch_once() {
        for node_count in [4, 20, 31, 100, 101] {
            let node_ids: Vec<_> = (0..node_count).map(NodeId).collect();
            for &origin in &node_ids {
                let plan = RelayPlan::new(&node_ids, origin);
                let mut reached = plan.neighbors;
                for relay in plan.remote_groups.iter().map(|group| group[0]) {
                    reached.push(relay);
                    reached.extend(RelayPlan::new(&node_ids, relay).neighbors);
                }
                reached.push(origin);
                reached.sort();
                assert_eq!(reached, node_ids);
            }
        }
    }
}
