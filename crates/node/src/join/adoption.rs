//! J2 and J3: looks for an attested snapshot, and restarts the node from it.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use nuvale_consensus::{Input, JoinReply, JoinRequest, Joiner};
use nuvale_execution::JoinSnapshot;
use nuvale_storage::install_join_snapshot;

use super::service::{JoinClient, ReceivedReply};
use crate::events::EventSender;
use crate::membership::Membership;
use crate::progress::SharedStatus;
use crate::start_mode::StartMode;

/// J3: a node that is behind and gains no entry for this long joins at any lag, because its peers may
/// have the missing blocks only in unreachable archives. It doubles with each gap in the history.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Passes the snapshot from the `join` thread to the end of the run.
#[derive(Clone, Default)]
pub struct AdoptedSnapshot(Arc<OnceLock<JoinSnapshot>>);

impl AdoptedSnapshot {
    /// Call it once the consensus thread has stopped. Returns whether an adoption stopped it.
    pub fn install(
        &self,
        data_directory: &Path,
        status: &SharedStatus,
        mode: StartMode,
    ) -> anyhow::Result<bool> {
        let Some(snapshot) = self.0.get() else { return Ok(false) };
        // J3: a replica that has caught up while it stopped may have voted, and keeps its log.
        if mode.is_state_unconfirmed
            || status.get_status().committed_size < snapshot.state().frontier().size()
                && !status.is_serving()
        {
            install_join_snapshot(data_directory, snapshot)?;
        }
        Ok(true)
    }
}

pub struct Adoption {
    pub joiner: Joiner,
    pub client: JoinClient,
    pub min_lag_entries: u64,
    /// The earlier joins whose history is incomplete. With any, only a stall causes another join, so
    /// that a node which cannot keep up with the appends does not join again at every start.
    pub gap_count: u32,
    pub mode: StartMode,
    pub membership: Membership,
    pub status: SharedStatus,
    pub events: EventSender,
    pub adopted: AdoptedSnapshot,
}

impl Adoption {
    /// Stops the node once it has a snapshot. Returns without one if the replica catches up first.
    pub fn run(mut self) {
        let mut was_suspended = false;
        let (mut committed_size, mut progressed_at) = (0, self.client.clock.read_time());
        while !self.status.is_serving() {
            let now = self.client.clock.read_time();
            let is_suspended = self.joiner.is_snapshot_expected(now);
            if is_suspended != std::mem::replace(&mut was_suspended, is_suspended) {
                self.events.send_input(Input::SuspendFetching { is_suspended });
            }
            let status = self.status.get_status();
            let is_behind =
                status.lag_entry_count > 0 || status.epoch < self.joiner.committee().epoch();
            if !is_behind || is_suspended || status.committed_size > committed_size {
                (committed_size, progressed_at) = (status.committed_size, now);
            }
            let stall_timeout = STALL_TIMEOUT * 2u32.saturating_pow(self.gap_count);
            let min_lag_entries = match self.gap_count {
                _ if now >= progressed_at + stall_timeout => 1,
                0 => self.min_lag_entries,
                _ => u64::MAX,
            };
            let min_size = match self.mode.min_snapshot_size {
                Some(size) if self.mode.is_state_unconfirmed => size,
                Some(size) => size.max(status.committed_size + 1),
                None => committed_size.saturating_add(min_lag_entries),
            };
            for (peer, request) in self.joiner.poll_requests(now, min_size) {
                self.client.send_request(peer, JoinRequest::Snapshot(request));
            }
            let reply = self.client.wait_for_reply();
            let Some(snapshot) = reply.and_then(|reply| self.handle_reply(reply)) else { continue };
            let (id, snapshot_bytes) =
                (snapshot.state().compute_snapshot_id(), snapshot.encode().len());
            tracing::info!(epoch = %id.epoch, height = %id.height, size = id.size, snapshot_bytes, committed_size, "restarting from an attested snapshot");
            self.adopted.0.get_or_init(|| snapshot);
            return self.events.send_input(Input::Shutdown);
        }
        self.events.send_input(Input::SuspendFetching { is_suspended: false });
    }

    fn handle_reply(&mut self, received: ReceivedReply) -> Option<JoinSnapshot> {
        let ReceivedReply { sender, host_key, reply: JoinReply::Snapshot(reply) } = received else {
            return None;
        };
        self.joiner.committee().find_node(sender).filter(|node| node.host_key == host_key)?;
        let result = self.joiner.handle_reply(self.client.clock.read_time(), sender, reply);
        self.membership.publish_known_epochs(self.joiner.get_epochs());
        result.inspect_err(|error| tracing::debug!(%sender, %error, "refused a snapshot")).ok()?
    }
}
