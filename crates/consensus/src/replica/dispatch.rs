//! Routes each input to the rule that handles it.

use std::time::Duration;

use nuvale_types::{Digest, NodeId, VerifiedBatch, VerifyError};

use super::Replica;
use crate::availability::{answer_batch_query, serve_blocks, serve_certificate};
use crate::core::EnclaveEvent;
use crate::pacemaker::is_quorum_probe;
use crate::{Envelope, Input, Message, Output, Recipients, Timestamp};

impl Replica {
    pub fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.set_time(now);
        match input {
            Input::Message { sender, envelope } => {
                if let Err(error) = self.handle_envelope(sender, envelope) {
                    tracing::debug!(%sender, %error, "refused a message");
                }
            }
            Input::Batch { sender, batch } => self.handle_batch(sender, batch),
            Input::SentBatch(batch) => self.admit_batch(self.config.node_id, &batch),
            Input::Backlog { peer, backlog } => {
                self.availability.link_mut().record_backlog(peer, backlog, self.environment.now())
            }
            Input::Connection { peer, is_connected } => {
                self.availability.link_mut().end_backlog(peer, self.environment.now());
                self.environment.peers.set_connected(peer, is_connected);
                self.environment.clock.handle_connection(peer);
                self.witness.handle_connection(peer, is_connected);
                self.availability.served_batches.remove_peer(peer);
                if is_connected {
                    let announcement =
                        self.environment.clock.build_announcement(self.config.node_id, now);
                    self.environment.outbox.send(peer, Message::Clock(announcement));
                    if self.catch_up.is_live_traffic_paused() {
                        self.environment.outbox.send(peer, Message::PauseLiveTraffic(true));
                    }
                    self.pacemaker.handle_connection(peer, &mut self.environment);
                    self.availability.handle_connection(peer, &mut self.environment);
                }
            }
            Input::LogDurable { record_count } => self.core.set_durable_record_count(record_count),
            Input::EnclaveResponse(channel, response) => {
                self.record_own_statement(&response);
                self.rejoin.handle_enclave_response(self.config.epoch(), &response);
                if let Some(event) = self.core.handle_enclave_response(channel, response) {
                    self.apply_enclave_event(event);
                }
            }
            Input::EnclaveRestarted(counter) => self.handle_enclave_restart(*counter),
            Input::StatementsStored(response) => self.witness.handle_store_response(now, response),
            Input::SpooledVotes(votes) => {
                self.witness.replay_votes(now, votes, self.core.chain().state().epochs())
            }
            Input::Evidence(evidence) => self.witness.keep_evidence(evidence),
            Input::BlockRepaired(block) => {
                self.core.restore_committed_block(block);
                self.validate_blocks();
            }
            Input::SuspendFetching { is_suspended } => self.is_fetching_suspended = is_suspended,
            Input::WallClockOffset { offset_ms } => {
                self.environment.clock.set_own_offset(offset_ms, &self.config, now)
            }
            Input::HostSuspended => self.environment.clock.discard_peer_clocks(),
            Input::RequestBlock => self.request_block(),
            Input::RequestClose { until_ms } => self.request_close(until_ms),
            Input::Shutdown => {
                self.pacemaker.handle_shutdown();
                self.witness.handle_shutdown();
            }
        }
        self.apply_witness_events();
    }

    fn handle_envelope(&mut self, sender: NodeId, envelope: Envelope) -> Result<(), VerifyError> {
        let epochs = self.core.chain().state().epochs();
        self.witness.handle_message(self.environment.now(), sender, &envelope, epochs)?;
        let (Envelope { epoch, message }, own_epoch) = (envelope, self.config.epoch());
        match message {
            // These are for the witness alone, in any epoch.
            Message::Statements(_)
            | Message::HaveStatements(_)
            | Message::Evidence(_)
            | Message::FetchEvidence => {}
            Message::Clock(announcement) => {
                let now = self.environment.now();
                self.environment.clock.handle_announcement(sender, announcement, &self.config, now);
            }
            Message::PauseLiveTraffic(is_paused) => {
                self.environment.peers.set_catching_up(sender, is_paused);
                if is_paused {
                    self.availability.served_batches.remove_peer(sender);
                }
            }
            Message::FetchCommitLatency | Message::CommitLatency { .. } => {}
            Message::FetchCommitted(request) => {
                self.environment.outbox.push(Output::ServePage {
                    recipient: sender,
                    epoch,
                    request,
                });
            }
            Message::FetchCertificate if epoch <= own_epoch => {
                serve_certificate(sender, epoch, self.core.chain(), &mut self.environment.outbox);
            }
            _ if epoch > own_epoch => {
                self.catch_up.record_peer_ahead(sender);
                if epoch == own_epoch.next() {
                    self.next_epoch_messages.insert(sender, message);
                }
            }
            _ if epoch == own_epoch => self.handle_message(sender, message)?,
            Message::EpochEnded => {}
            _ => self.environment.outbox.send(sender, Message::EpochEnded),
        }
        Ok(())
    }

    pub(super) fn handle_message(
        &mut self,
        sender: NodeId,
        message: Message,
    ) -> Result<(), VerifyError> {
        match message {
            Message::Proposal { block, origins } => self.handle_proposal(sender, block, origins)?,
            Message::Echoes(echoes) => self.handle_echoes(sender, &echoes)?,
            Message::Lock(lock) => self.core.insert_lock(lock, self.environment.now())?,
            Message::Votes(votes) => self.handle_votes(sender, &votes)?,
            Message::Certificate(certificate) => self.handle_certificate(certificate)?,
            Message::Heartbeat { proposal, needs_votes, certificate } => {
                // The certificate may be what makes this node enter the proposal's view.
                let epoch = self.config.epoch();
                certificate.map_or(Ok(()), |certificate| self.handle_certificate(certificate))?;
                if epoch == self.config.epoch() {
                    self.handle_heartbeat(sender, proposal, needs_votes);
                }
            }
            Message::VoteLatency { latency_us } => {
                self.roles.record_reported_latency(sender, latency_us)
            }
            Message::Roles { view, roles } => self.handle_roles(sender, view, roles)?,
            Message::Timeouts(timeouts) => {
                self.pacemaker.handle_timeouts(sender, &timeouts, &mut self.environment)?
            }
            Message::Report(report) => self.core.handle_report(sender, *report)?,
            Message::NewView { view, reports } => self.handle_new_view(sender, view, reports)?,
            Message::ViewStart(signed) => self.handle_view_start(signed)?,
            Message::FetchBlocks { height, digest, committed_height } => {
                let outbox = &mut self.environment.outbox;
                serve_blocks(sender, (height, digest), committed_height, self.core.chain(), outbox);
            }
            Message::Blocks(blocks) => self.handle_fetched_blocks(sender, blocks)?,
            Message::FetchBatches(digests) => self.handle_batch_fetch(sender, &digests),
            Message::QueryBatches(digests) if self.config.is_voter => {
                answer_batch_query(
                    sender,
                    digests,
                    self.availability.pool(),
                    &mut self.environment.outbox,
                );
            }
            Message::QueryBatches(_) | Message::LostBatch(_) => {}
            Message::SlowWrite { delay_us } => {
                self.config.committee.get_voter(sender)?;
                self.pacemaker.handle_slow_write(sender, delay_us, self.environment.now());
            }
            Message::HaveBatches(digests) => {
                self.config.committee.get_voter(sender)?;
                self.availability.record_holder(sender, &digests, self.environment.now());
                if let Some(proposer) = &mut self.proposer {
                    proposer.record_holder(sender, &digests, self.environment.now());
                }
            }
            Message::Probe { id, .. } if is_quorum_probe(id) => {
                self.config.committee.get_voter(sender)?;
                self.pacemaker.handle_probe(
                    sender,
                    id,
                    self.core.count_writes(),
                    self.environment.now(),
                );
            }
            Message::ProbeReply { id, .. } if is_quorum_probe(id) => {
                self.config.committee.get_voter(sender)?;
                self.pacemaker.handle_probe_reply(sender, id, self.environment.now());
            }
            Message::Probe { id, padding_bytes } => {
                let link = self.availability.link_mut();
                link.answer_probe(sender, id, padding_bytes, &mut self.environment);
            }
            Message::ProbeReply { id, padding } => {
                let link = self.availability.link_mut();
                let round_trip = self.pacemaker.get_min_round_trip(sender);
                link.handle_probe_reply(
                    sender,
                    id,
                    padding.len(),
                    round_trip,
                    self.environment.now(),
                );
            }
            Message::OfferBatches(digests) => self.handle_offer(sender, digests),
            Message::BatchReceived(acknowledgement) => {
                self.config.committee.get_voter(sender)?;
                let now = self.environment.now();
                self.pacemaker.record_acknowledgement(sender, acknowledgement, now);
                let latencies = [
                    (sender, Duration::from_micros(acknowledgement.vote_latency_us.into())),
                    (self.config.node_id, self.pacemaker.get_vote_latency(now)),
                ];
                self.roles.record_vote_latencies(latencies, &mut self.environment);
            }
            Message::CommittedPage(page) => self.handle_page(sender, page),
            Message::Poll { nonce } => self.answer_poll(sender, nonce),
            Message::PollReply { reply, certificate, statements } => {
                self.handle_poll_reply(sender, reply, certificate, &statements)?;
            }
            Message::RequestCloseSignature { until_ms } => {
                self.answer_close_request(sender, until_ms)
            }
            Message::CloseSignature { until_ms, signature } => {
                self.handle_close_signature(sender, until_ms, signature)?
            }
            Message::RecoveryProof(proof) => self.handle_recovery_proof(proof)?,
            // `handle_envelope` handles these, whose meaning depends on the epoch.
            Message::Statements(_)
            | Message::HaveStatements(_)
            | Message::Evidence(_)
            | Message::FetchEvidence
            | Message::Clock(_)
            | Message::FetchCommitted(_)
            | Message::FetchCertificate
            | Message::FetchCommitLatency
            | Message::CommitLatency { .. }
            | Message::PauseLiveTraffic(_)
            | Message::EpochEnded => {}
        }
        Ok(())
    }

    pub(super) fn handle_batch(&mut self, sender: NodeId, batch: VerifiedBatch) {
        if sender == self.config.node_id && batch.header().epoch == self.config.epoch() {
            self.environment
                .outbox
                .push(Output::SendBatch(Recipients::All, batch.as_shared().clone()));
        }
        self.admit_batch(sender, &batch);
    }

    fn admit_batch(&mut self, sender: NodeId, batch: &VerifiedBatch) {
        if batch.header().epoch == self.config.epoch() {
            self.availability.handle_batch(sender, batch.as_shared(), &mut self.environment);
            self.pacemaker.record_batch(sender, batch, &mut self.environment);
            if let Some(proposer) = &mut self.proposer {
                proposer.enqueue_batch(sender, batch, self.environment.now());
            }
        }
    }

    fn handle_offer(&mut self, peer: NodeId, digests: Vec<Digest>) {
        let (is_proposing, chain) = (self.proposer.is_some(), self.core.chain());
        self.availability.reopen_batches(
            peer,
            &digests,
            is_proposing,
            chain,
            &mut self.environment,
        );
        self.availability.confirm_offer(peer, &digests, &mut self.environment);
        let held = self.availability.handle_offer(peer, digests);
        if let Some(proposer) = &mut self.proposer {
            held.iter()
                .for_each(|batch| proposer.enqueue_batch(peer, batch, self.environment.now()));
        }
    }

    fn handle_batch_fetch(&mut self, peer: NodeId, digests: &[Digest]) {
        let chain = self.core.chain();
        let batches = self.availability.serve_batches(peer, digests, chain, &mut self.environment);
        if let Some(proposer) = &mut self.proposer
            && self.config.committee.get_voter(peer).is_ok()
        {
            batches
                .iter()
                .for_each(|batch| proposer.record_fetch(batch, peer, self.environment.now()));
        }
    }

    fn apply_enclave_event(&mut self, event: EnclaveEvent) {
        match event {
            EnclaveEvent::Proposed(id, signature) => self.handle_signed_proposal(id, signature),
            EnclaveEvent::ProposalRefused => self.handle_refused_proposal(),
            EnclaveEvent::EchoRefused => self.pacemaker.end_view(&mut self.environment),
            EnclaveEvent::Echoed(echoes) => self.send_echoes(echoes),
            EnclaveEvent::Voted { votes, ready_at } => {
                self.pacemaker.record_vote(ready_at, self.environment.now());
                self.roles.record_own_vote(ready_at, self.environment.now());
                self.repeater.send_votes(
                    votes.clone(),
                    self.roles.get_roles(),
                    &self.config,
                    &mut self.environment,
                );
                // The only error is that a new epoch has taken this node's vote away.
                let _ = self.handle_votes(self.config.node_id, &votes);
            }
            EnclaveEvent::LeaderChangeSigned => self.send_leader_change_message(),
        }
    }
}
