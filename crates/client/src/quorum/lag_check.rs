//! Keeps a faulty node from holding a follower on an old prefix.
//!
//! A node that answers each long poll under the oldest certificate that suffices sends only full pages. Of
//! it and `max_faulty` others one is honest. Its certificate raises the highest checkpoint, which every later
//! page must extend.

use std::time::Duration;

use nuvale_types::NodeId;
use tokio::time::Instant;

use super::confirmations::AnswerLength;
use crate::Client;
use crate::client::Node;

const LAG_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Call it when `origin` has answered a long poll, or let it time out. It asks the other nodes in the background, at most
    /// once per [`LAG_CHECK_INTERVAL`], and not in the first.
    pub(crate) fn start_lag_check(&self, origin: NodeId) {
        let (mut state, now) = (self.0.confirmation.lock(), Instant::now());
        if now < *state.last_lag_check_time.get_or_insert(now) + LAG_CHECK_INTERVAL {
            return;
        }
        state.last_lag_check_time = Some(now);
        let client = self.clone();
        tokio::spawn(async move {
            client
                .collect_answers(
                    Some(origin),
                    AnswerLength::Long,
                    Node::fetch_newest_certificate,
                    |_, _| {},
                )
                .await
        });
    }
}
