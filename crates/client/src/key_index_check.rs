//! C8, J5: asks the nodes whether enough key indexes remain after a change or a wipe.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nuvale_operator_rules::KeyIndexCheck;
use nuvale_types::{Committee, NodeId};

use crate::client::Node;
use crate::{Client, NodeError};

impl Client {
    /// Waits up to the timeout for the nodes that lack their index. The error is the cause of a refusal.
    pub(crate) async fn check_key_indexes(
        &self,
        current: &Committee,
        check: Option<KeyIndexCheck>,
    ) -> Result<(), String> {
        let Some(mut check) = check else { return Ok(()) };
        let check_node = |node_id: NodeId| async move {
            let is_voter = current.get_voter(node_id).is_ok();
            let check_index = |node: Node| node.check_key_index(is_voter);
            self.retry_on_node(node_id, check_index).await.map(|()| node_id)
        };
        let mut requests =
            FuturesUnordered::from_iter(check.list_node_ids().into_iter().map(check_node));
        let mut failures = String::new();
        while !check.has_enough_indexes()
            && let Some(result) = requests.next().await
        {
            match result {
                Ok(node_id) => check.record_complete_index(node_id),
                Err(error) => failures += &format!("\n  {error}"),
            }
        }
        check.check_indexes().map_err(|error| {
            format!("{error}{failures}\nWait until `nuvale status` shows no incomplete key index")
        })
    }
}

impl Node {
    /// A voting node that has not rejoined may have an empty log, of which its index lacks nothing.
    async fn check_key_index(mut self, is_voter: bool) -> Result<(), NodeError> {
        let state = self.fetch_state().await?;
        let cause = match state.unindexed_entry_count {
            0 if state.is_voting || !is_voter => return Ok(()),
            0 => "the node does not vote".into(),
            count => format!("its key index lacks {count} entries"),
        };
        Err(tonic::Status::unavailable(cause).into())
    }
}
