//! Exchanges timeouts (V1).

use std::collections::BTreeMap;

use nuvale_types::{NodeId, Timeout, VerifyError, View};

use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::timers::Timer;
use crate::{Message, Timestamp};

#[derive(Clone, Debug, Default)]
pub(super) struct Timeouts {
    /// Each node's highest timeout, which counts for every lower view too.
    highest: BTreeMap<NodeId, Timeout>,
    sent_at: Timestamp,
    forwarded_at: BTreeMap<NodeId, Timestamp>,
}

impl Timeouts {
    pub fn has_timed_out(&self, node_id: NodeId, view: View) -> bool {
        self.highest.get(&node_id).is_some_and(|timeout| timeout.view >= view)
    }

    /// The highest view, from `lowest_view` on, for which `count` nodes have timed out.
    pub fn find_view_with_timeouts(&self, count: usize, lowest_view: View) -> Option<View> {
        let views = self.highest.values().map(|timeout| timeout.view);
        let mut views: Vec<_> = views.filter(|view| *view >= lowest_view).collect();
        views.sort_unstable();
        views.len().checked_sub(count).map(|index| views[index])
    }

    pub fn send_own(&mut self, timeout: Timeout, environment: &mut Environment) {
        self.highest.insert(timeout.node_id, timeout);
        self.sent_at = environment.now();
        environment.outbox.broadcast(Message::Timeouts(vec![timeout]));
    }

    /// Sends this node's timeout again for as long as it has not left `view`.
    pub fn repeat_own(&mut self, view: View, config: &EpochConfig, environment: &mut Environment) {
        if let Some(&own) = self.highest.get(&config.node_id)
            && own.view >= view
            && environment
                .timers
                .is_due(Timer::TimeoutRepeat, self.sent_at + config.settings.retry_interval)
        {
            self.send_own(own, environment);
        }
    }

    pub fn handle_timeouts(
        &mut self,
        sender: NodeId,
        timeouts: &[Timeout],
        view: View,
        config: &EpochConfig,
        environment: &mut Environment,
    ) -> Result<(), VerifyError> {
        VerifyError::check_limit("the timeout count", timeouts.len(), config.quorums().node_count)?;
        for timeout in timeouts {
            if !self.has_timed_out(timeout.node_id, timeout.view) {
                timeout.verify(&config.committee)?;
                self.highest.insert(timeout.node_id, *timeout);
            } else if timeouts.len() == 1 && timeout.view < view {
                self.forward_timeouts(sender, timeout.view, config, environment);
            }
        }
        Ok(())
    }

    /// Helps a peer that repeats its timeout for `peer_view`, which this node has left.
    fn forward_timeouts(
        &mut self,
        peer: NodeId,
        peer_view: View,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let forwarded_at = self.forwarded_at.entry(peer).or_default();
        if environment.now() < *forwarded_at + config.settings.retry_interval {
            return;
        }
        *forwarded_at = environment.now();
        let timeouts: Vec<_> =
            self.highest.values().filter(|timeout| timeout.view >= peer_view).copied().collect();
        if timeouts.len() >= config.quorums().quorum {
            environment.outbox.send(peer, Message::Timeouts(timeouts));
        }
    }
}
