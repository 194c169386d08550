//! The enclave's process: the production signer behind two sockets, and its counter file.

use std::cell::RefCell;
use std::rc::Rc;

use nuvale_consensus::{EnclaveChannel, Input};
use nuvale_enclave::{Request, Signer};
use nuvale_flow::Timestamp;
use nuvale_types::fixtures::derive_enclave_key;
use nuvale_types::meter::measure_work;
use tokio::sync::Mutex;

use super::resources::Resources;
use crate::executor::{Queue, read_time, spawn_task};
use crate::machine::Thread;
use crate::steps::Operation;

const COUNTER_BYTES: usize = 4096;
const CHANNELS: [EnclaveChannel; 2] = [EnclaveChannel::Proposal, EnclaveChannel::Counter];

pub struct Enclave {
    resources: Rc<Resources>,
    signer: RefCell<Signer>,
    /// By channel.
    requests: [Queue<(Request, Timestamp)>; 2],
    counter_file: Mutex<()>,
}

impl Enclave {
    pub fn start(resources: Rc<Resources>) -> Rc<Self> {
        let key = derive_enclave_key(resources.host.node_id);
        let counter = resources.host.disk.borrow().counter;
        let signer = Signer::new(key, resources.cluster.committee.ledger_id(), true, Some(counter));
        let enclave = Rc::new(Self {
            resources,
            signer: RefCell::new(signer),
            requests: Default::default(),
            counter_file: Mutex::new(()),
        });
        CHANNELS
            .into_iter()
            .for_each(|channel| spawn_task(enclave.clone().serve_requests(channel)).detach());
        enclave
    }

    pub fn send_request(&self, channel: EnclaveChannel, request: Request) {
        self.requests[channel as usize].push_item((request, read_time()));
    }

    async fn serve_requests(self: Rc<Self>, channel: EnclaveChannel) {
        let (resources, costs) = (&self.resources, self.resources.get_costs());
        let server = resources.create_thread("enclave");
        loop {
            let (request, sent_at) = self.requests[channel as usize].receive_item().await;
            let mut thread = server.acquire_thread().await;
            let (response, work) =
                measure_work(|| self.signer.borrow_mut().handle_request(&request));
            thread.defer_cost(costs.get_work_ns(work));
            self.persist_counter(&request, &mut thread).await;
            thread.spend_time(0.0).await;
            drop(thread);
            resources.consensus.spend_time(0.0).await;
            let operation = match channel {
                EnclaveChannel::Proposal => Operation::SignProposal,
                EnclaveChannel::Counter => Operation::SignVote,
            };
            resources.cluster.steps.record_operation(operation, sent_at);
            resources.send_input(Input::EnclaveResponse(channel, response));
        }
    }

    async fn persist_counter(&self, request: &Request, thread: &mut Thread<'_>) {
        let get_stored = || self.resources.host.disk.borrow().counter;
        // E4: a proposal needs only its view on disk.
        if let Request::Propose(header) = request
            && (get_stored().epoch, get_stored().view) >= (header.epoch, header.view)
        {
            return;
        }
        let _file = self.counter_file.lock().await;
        let counter = *self.signer.borrow().counter();
        if counter != get_stored() {
            thread.access_disk(COUNTER_BYTES).await;
            self.resources.host.disk.borrow_mut().counter = counter;
        }
    }
}
