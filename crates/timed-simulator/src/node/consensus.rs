//! The consensus thread.

use std::rc::Rc;

use nuvale_consensus::{
    BlockPage, Envelope, Input, Message, Output, PageRequest, Recipients, StateMachine,
};
use nuvale_execution::LogRecord;
use nuvale_flow::limits::MAX_EVENTS_PER_STEP;
use nuvale_flow::peer::InputQueue;
use nuvale_testkit::faults::FaultyReplica;
use nuvale_types::meter::measure_work;
use nuvale_types::{Epoch, Height, NodeId};
use tokio::sync::OwnedSemaphorePermit;

use super::enclave::Enclave;
use super::events::Event;
use super::ledger::Ledger;
use super::log::Log;
use super::peers::Peers;
use super::resources::Resources;
use super::statements::answer_request;
use crate::executor::{read_time, spawn_task};
use crate::machine::Thread;
use crate::steps::Milestone;

pub struct Driver {
    pub resources: Rc<Resources>,
    pub replica: FaultyReplica,
    pub peer_inputs: InputQueue<Input, OwnedSemaphorePermit>,
    pub peers: Rc<Peers>,
    pub ledger: Rc<Ledger>,
    pub log: Rc<Log>,
    pub enclave: Rc<Enclave>,
}

impl Driver {
    pub async fn run_steps(mut self) {
        let resources = self.resources.clone();
        loop {
            if !self.peer_inputs.has_input(|peer| self.replica.is_peer_paused(peer)) {
                resources.events.wait_until(Some(self.replica.get_deadline())).await;
            }
            let mut thread = resources.consensus.acquire_thread().await;
            for _ in 0..MAX_EVENTS_PER_STEP {
                let Some(event) = resources.events.pop_item() else { break };
                self.handle_event(event, &mut thread);
                self.perform_outputs(&mut thread).await;
            }
            while let Some(input) = self
                .peer_inputs
                .pop_input(thread.estimate_time(), |peer| self.replica.is_peer_paused(peer))
            {
                self.handle_input(input, &mut thread);
                self.perform_outputs(&mut thread).await;
            }
            self.call_replica(&mut thread, |replica| replica.advance(read_time()));
            thread.spend_time(0.0).await;
            self.perform_outputs(&mut thread).await;
            let status = self.replica.get_status();
            resources.host.status.replace(Some(status.clone()));
            resources.host.max_pool_bytes.update(|bytes| bytes.max(status.pool_bytes));
        }
    }

    fn call_replica(&mut self, thread: &mut Thread<'_>, call: impl FnOnce(&mut FaultyReplica)) {
        let ((), work) = measure_work(|| call(&mut self.replica));
        thread.defer_cost(self.resources.get_costs().get_work_ns(work));
    }

    fn handle_event(&mut self, event: Event, thread: &mut Thread<'_>) {
        match event {
            Event::Input(input) => self.handle_input(*input, thread),
            Event::PeerInputs(connection_id, inputs, permit) => {
                self.peer_inputs.push_inputs(connection_id, inputs, permit)
            }
            Event::SetBehavior(names) => {
                self.replica.set_behavior(&names).expect("the schedule's behaviors were checked");
                self.peers.relay_delay.set(self.replica.get_relay_delay());
            }
        }
    }

    fn handle_input(&mut self, input: Input, thread: &mut Thread<'_>) {
        self.call_replica(thread, |replica| replica.handle_input(read_time(), input));
    }

    /// An output takes effect after the work that has produced it.
    async fn perform_outputs(&mut self, thread: &mut Thread<'_>) {
        while let Some(output) = self.replica.poll_output() {
            thread.spend_time(0.0).await;
            if matches!(output, Output::Append(LogRecord::Block(_))) {
                thread.defer_cost(self.resources.get_costs().block_ns);
            }
            self.perform_output(output).await;
        }
    }

    async fn perform_output(&mut self, output: Output) {
        match output {
            Output::Send(recipients, envelope) => self.peers.send_message(recipients, envelope),
            Output::SendBatch(recipients, batch) => self.peers.send_batch(recipients, &batch),
            Output::Append(record) => {
                if let LogRecord::Block(block) = &record {
                    self.resources.record_own_batches(Milestone::Validated, block);
                }
                self.log.append_record(record);
            }
            Output::CallEnclave(channel, request) => self.enclave.send_request(channel, request),
            Output::Commit(commit) => {
                let commit_latency = self.replica.get_status().commit_latency;
                self.peers.record_commit(&commit.certificate, commit_latency);
                self.ledger.queue_commit(commit).await;
            }
            Output::DiscardBatch(batch) => self.ledger.queue_discard(batch),
            Output::StoreEvidence(evidence) => {
                self.resources.host.disk.borrow_mut().evidence.push(evidence);
            }
            Output::ServePage { recipient, epoch, request } => {
                self.serve_page(recipient, epoch, request);
            }
            Output::StoreStatements(request) => {
                spawn_task(answer_request(self.resources.clone(), self.ledger.clone(), request))
                    .detach();
            }
            // No run changes the configuration.
            Output::StoreEpochs(_) => {}
        }
    }

    fn serve_page(&self, peer: NodeId, epoch: Epoch, request: PageRequest) {
        let Some(permit) = self.peers.try_start_read(peer) else { return };
        let (peers, ledger) = (self.peers.clone(), self.ledger.clone());
        let task = spawn_task(async move {
            let (height, count) = (Height(request.first_index), request.get_item_count());
            let (blocks, certificate) =
                ledger.read_blocks(height, count, request.get_max_bytes()).await;
            let message =
                Message::CommittedPage(BlockPage::from_blocks(request, &blocks, certificate));
            peers.send_message(Recipients::One(peer), Envelope { epoch, message });
            drop(permit);
        });
        task.detach();
    }
}
