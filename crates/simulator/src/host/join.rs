//! Drives the state machines of J1 to J4, as the node's `join` thread and service do.

use std::time::Duration;

use nuvale_consensus::{
    BlockPage, HistoryFetcher, Input, JoinReply, JoinRequest, Joiner, PageBatch, PageContent,
    PageRequest, Recipients, SnapshotProvider, SnapshotRecorder, SnapshotReply, StateMachine,
    Timestamp, may_join,
};
use nuvale_enclave::Counter;
use nuvale_execution::fixtures::{add_false_stream_head, has_false_stream_head};
use nuvale_execution::{Commit, JoinSnapshot, Recovered};
use nuvale_types::{Epoch, Height, NodeId};

use super::{Environment, Event, Host};
use crate::random::Random;
use crate::{Packet, Violation};

/// Shorter than the node's, because a run has few blocks.
const HEIGHT_INTERVAL: u64 = 4;
const TICK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(super) struct JoinState {
    min_lag_entries: u64,
    /// The second attests false stream heads, on which all Byzantine hosts agree.
    attesters: [(SnapshotRecorder, SnapshotProvider); 2],
    joiner: Option<Joiner>,
    fetcher: Option<HistoryFetcher>,
}

impl JoinState {
    pub fn apply_commit(&mut self, commit: &Commit) {
        self.attesters.iter_mut().for_each(|(recorder, _)| recorder.apply_commit(commit));
    }
}

/// Changes one bit of a batch or a fragment.
pub(crate) fn corrupt_page(page: &mut BlockPage, random: &mut Random) {
    let mut flip_bit = |bytes: &[u8]| {
        let mut bytes = bytes.to_vec();
        random.choose_item(0..bytes.len()).into_iter().for_each(|index| bytes[index] ^= 1);
        bytes
    };
    if let PageContent::Fragment { bytes, .. } = &mut page.page.content {
        *bytes = flip_bit(bytes);
    } else if let Some(batch) =
        page.get_blocks_mut().iter_mut().flat_map(|it| &mut it.batches).last()
        && let PageBatch::Decoded(decoded) = batch
    {
        *batch = PageBatch::Encoded(flip_bit(decoded.encoded()));
    }
}

impl Host {
    /// Returns `None` in a scenario without joins.
    pub(super) fn build_join_state(
        &self,
        recovered: &Recovered,
        counter: &Counter,
        environment: &Environment,
    ) -> Option<JoinState> {
        let min_lag_entries = environment.scenario.min_join_lag_entries?;
        let mut forged = recovered.clone();
        add_false_stream_head(&mut forged.state);
        let attesters = [recovered, &forged]
            .map(|it| (SnapshotRecorder::new(it, HEIGHT_INTERVAL), SnapshotProvider::default()));
        let fetcher = self.disk.build_history_fetcher(&environment.genesis);
        let joiner = (!self.disk.lacks_history()
            && !self.is_byzantine
            && may_join(recovered, counter))
        .then(|| {
            let known_epoch = self.saved_committee.epoch().max(recovered.state.committee().epoch());
            let epochs = environment.checker.get_epochs_up_to(known_epoch);
            let planned_id = self.plans.as_ref().and_then(|plans| plans.snapshot_id);
            Joiner::new(
                self.identity.node_id(),
                epochs,
                recovered,
                planned_id,
                self.read_clock(environment),
            )
        });
        Some(JoinState { min_lag_entries, attesters, joiner, fetcher })
    }

    fn get_join_state(&mut self) -> &mut JoinState {
        self.get_process().join.as_mut().expect("the scenario has joins")
    }

    pub(super) fn handle_join_tick(&mut self, environment: &mut Environment) {
        if self.send_join_requests(environment) {
            self.schedule_event(environment.now + TICK_INTERVAL, Event::JoinTick);
        }
    }

    /// Returns whether the host has more to fetch.
    fn send_join_requests(&mut self, environment: &mut Environment) -> bool {
        let clock: Timestamp = self.read_clock(environment);
        let Some(process) = &mut self.process else { return false };
        let Some(join) = &mut process.join else { return false };
        let mut requests = Vec::new();
        if let Some(joiner) = &mut join.joiner {
            let is_suspended = !process.is_serving && joiner.is_snapshot_expected(clock);
            let consensus = process.consensus.as_mut().expect("no turn is running");
            consensus.stage.replica.handle_input(clock, Input::SuspendFetching { is_suspended });
            let min_size = process.state.tip().checkpoint.size + join.min_lag_entries;
            let polled = joiner.poll_requests(clock, min_size).into_iter();
            requests.extend(polled.map(|(peer, request)| (peer, JoinRequest::Snapshot(request))));
        }
        let peers: Vec<_> = process.connections.keys().copied().collect();
        if let Some(fetcher) = &mut join.fetcher {
            requests.extend(fetcher.poll_requests(clock, &peers, self.history_bytes_per_second));
        }
        for (peer, request) in requests {
            environment.send_packet(Recipients::One(peer), Packet::JoinRequest(request));
        }
        join.joiner.take_if(|_| process.is_serving);
        join.fetcher.take_if(|fetcher| fetcher.is_complete());
        join.joiner.is_some() || join.fetcher.is_some()
    }

    /// A Byzantine host answers each request falsely, truly or not at all.
    pub(super) fn serve_join_request(
        &mut self,
        sender: NodeId,
        request: JoinRequest,
        environment: &mut Environment,
    ) {
        let (clock, random) = (self.read_clock(environment), &mut environment.random);
        if self.is_byzantine && random.draw_bool(0.3) {
            return;
        }
        let is_false = self.is_byzantine && random.draw_bool(0.7);
        let reply = match request {
            JoinRequest::Snapshot(request) => {
                let (recorder, provider) =
                    &mut self.get_join_state().attesters[usize::from(is_false)];
                JoinReply::Snapshot(provider.handle_request(clock, sender, request, || recorder))
            }
            JoinRequest::History { epoch, request } => {
                let mut page = self.read_page(epoch, request, environment);
                if is_false {
                    corrupt_page(&mut page, &mut environment.random);
                }
                JoinReply::History { epoch, page }
            }
            JoinRequest::Repair { .. } | JoinRequest::LossDigests | JoinRequest::Loss { .. } => {
                unreachable!("a simulated disk has no damage")
            }
        };
        environment.send_packet(Recipients::One(sender), Packet::JoinReply(reply));
    }

    pub(super) fn read_page(
        &mut self,
        epoch: Epoch,
        request: PageRequest,
        environment: &mut Environment,
    ) -> BlockPage {
        let height = Height(request.first_index);
        if Some((epoch, height)) <= self.last_unreachable_block {
            return BlockPage::from_blocks(request, &[], None);
        }
        // A page may end early, as it does before a damaged block.
        let is_short = !environment.is_timed() && environment.random.draw_bool(0.1);
        let max_count = if is_short { environment.random.choose_from([1, 8]) } else { usize::MAX };
        let (blocks, certificate) = self.get_process().index.read_blocks(
            epoch,
            height,
            request.get_item_count().min(max_count),
        );
        let mut page = BlockPage::from_blocks(request, &blocks, None);
        let heights = height..Height(height.0.saturating_add(blocks.len() as u64));
        page.certificates.extend(self.disk.iter_certificates(epoch, heights).chain(certificate));
        page.remove_close_certificates();
        page
    }

    pub(super) fn handle_join_reply(
        &mut self,
        sender: NodeId,
        reply: JoinReply,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        match reply {
            JoinReply::Snapshot(reply) => self.handle_snapshot_reply(sender, reply, environment)?,
            JoinReply::History { epoch, page } => {
                self.handle_history_page(sender, epoch, page, environment)?
            }
            JoinReply::Repair { .. } | JoinReply::LossDigests(_) | JoinReply::Loss { .. } => {
                unreachable!("a simulated disk has no damage")
            }
        }
        self.send_join_requests(environment);
        Ok(())
    }

    fn handle_snapshot_reply(
        &mut self,
        sender: NodeId,
        reply: SnapshotReply,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let clock = self.read_clock(environment);
        let Some(joiner) = &mut self.get_join_state().joiner else { return Ok(()) };
        let (result, committee) =
            (joiner.handle_reply(clock, sender, reply), joiner.committee().clone());
        if committee.epoch() > self.saved_committee.epoch() {
            (self.saved_committee, environment.has_topology_changed) = (committee, true);
        }
        match result {
            Ok(Some(snapshot)) => return self.adopt_snapshot(snapshot, environment),
            Ok(None) => {}
            Err(_) => environment.coverage.record_event("join: refused a reply"),
        }
        Ok(())
    }

    /// J3: the host stops, and may lose power before it has installed the snapshot.
    fn adopt_snapshot(
        &mut self,
        snapshot: JoinSnapshot,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        if has_false_stream_head(snapshot.state()) {
            return Err(Violation::FalseSnapshot(self.identity.node_id()));
        }
        let id = snapshot.state().compute_snapshot_id();
        let is_behind =
            !self.is_serving() && self.find_status().is_some_and(|it| it.committed_size < id.size);
        self.cut_power(environment.random.draw_duration(1000..500_000), environment);
        if is_behind && environment.random.draw_bool(0.9) {
            let is_planned = self.plans.as_ref().is_some_and(|plans| plans.snapshot_id == Some(id));
            let source = if is_planned { "a plan's" } else { "an attested" };
            environment.coverage.record_event(format!("join: from {source} snapshot"));
            self.disk.install_join_snapshot(snapshot);
        }
        Ok(())
    }

    fn handle_history_page(
        &mut self,
        sender: NodeId,
        epoch: Epoch,
        page: BlockPage,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let (clock, node_id) = (self.read_clock(environment), self.identity.node_id());
        let Some(fetcher) = &mut self.get_join_state().fetcher else { return Ok(()) };
        fetcher.receive_page(clock, sender, epoch, page);
        let commits = fetcher.poll_commits(usize::MAX);
        for commit in commits.map_err(|_| Violation::FalseSnapshot(node_id))? {
            environment.checker.check_commit(&commit)?;
            let Some(process) = &mut self.process else { break };
            self.disk.append_history(&commit, &mut process.index);
            environment.coverage.record_event("join: fetched a commit");
            self.count_write(environment);
        }
        Ok(())
    }
}
