//! Serves the clients' connections: framed `Append` calls, and framed reads.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use nuvale_consensus::NodeState;
use nuvale_flow::Failure;
use nuvale_flow::limits::CATCH_UP_WAIT;
use nuvale_types::limits::MAX_READ_LEAVES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::driver::Driver;
use super::ingress::{Ingress, IngressCall};
use super::resources::Resources;
use crate::timed::executor::{Task, spawn_task};
use crate::timed::machine::{Thread, Threads};
use crate::timed::network::Socket;
use crate::timed::protocol::{
    Caller, ClientRequest, Freshness, MESSAGE_OVERHEAD_BYTES, Method, NodeResponse, PageSize,
    Reply, estimate_proof_length, get_response_bytes,
};

/// What one key's share of the memory pays for.
const MAX_CALLS_PER_KEY: usize = 32_000;
const MAX_READS_PER_KEY: usize = 8;
const READ_POOL_THREAD_COUNT: usize = 16;
const MAX_PAGE_BYTES: u64 = 2 << 20;

type Connection = Socket<NodeResponse, ClientRequest>;

/// The limits that all connections with one key share.
#[derive(Clone)]
struct KeyLimits {
    calls: Arc<Semaphore>,
    reads: Arc<Semaphore>,
}

pub struct Api {
    resources: Rc<Resources>,
    driver: Rc<Driver>,
    ingress: Rc<Ingress>,
    read_pool: Threads,
    limits: RefCell<BTreeMap<Caller, KeyLimits>>,
}

impl Api {
    pub fn new(resources: Rc<Resources>, driver: Rc<Driver>, ingress: Rc<Ingress>) -> Rc<Self> {
        let read_pool =
            Threads::new(&resources.host.interface.machine, "read", READ_POOL_THREAD_COUNT);
        Rc::new(Self { resources, driver, ingress, read_pool, limits: RefCell::default() })
    }

    pub async fn serve_clients(self: Rc<Self>) {
        let (api, Resources { host, handshakes, .. }) = (self.clone(), &*self.resources);
        let serve = move |caller, connection| {
            spawn_task(api.clone().serve_connection(caller, Rc::new(connection))).detach();
        };
        host.client_port.accept_connections(handshakes.clone(), serve).await;
    }

    async fn serve_connection(self: Rc<Self>, caller: Caller, connection: Rc<Connection>) {
        let calls: Rc<RefCell<BTreeMap<u64, Task>>> = Rc::default();
        // Only a connection for reads has a second request here.
        let mut threads = &self.resources.workers;
        while let Some((request, mut thread)) = connection.read_message(threads).await {
            threads = &self.resources.read_network;
            thread.spend_time(0.0).await;
            drop(thread);
            match request {
                ClientRequest::StartAppend { known_size } => {
                    if let Err(failure) = self.serve_append(caller, known_size, &connection).await {
                        let response = NodeResponse::AppendFailed(failure);
                        connection.push_message(response, MESSAGE_OVERHEAD_BYTES);
                    }
                    return;
                }
                ClientRequest::Call { call_index, freshness, method } => {
                    let (api, connection) = (self.clone(), connection.clone());
                    let running_calls = Rc::downgrade(&calls);
                    let task = spawn_task(async move {
                        let result = api.answer_call(caller, freshness, method).await;
                        api.send_reply(&connection, call_index, result).await;
                        running_calls.upgrade().map(|calls| calls.borrow_mut().remove(&call_index));
                    });
                    calls.borrow_mut().insert(call_index, task);
                }
                ClientRequest::Cancel { call_index } => {
                    drop(calls.borrow_mut().remove(&call_index))
                }
                ClientRequest::Submit(_) => unreachable!("a submission follows StartAppend"),
            }
        }
    }

    fn get_limits(&self, caller: Caller) -> KeyLimits {
        let build_limits = || KeyLimits {
            calls: Arc::new(Semaphore::new(MAX_CALLS_PER_KEY)),
            reads: Arc::new(Semaphore::new(MAX_READS_PER_KEY)),
        };
        self.limits.borrow_mut().entry(caller).or_insert_with(build_limits).clone()
    }

    async fn start_call(
        &self,
        caller: Caller,
        freshness: Freshness,
    ) -> Result<OwnedSemaphorePermit, Failure> {
        // R1.
        if self.resources.get_status().state == NodeState::CatchingUp {
            return Err(Failure::Unavailable);
        }
        let permit = self.get_limits(caller).calls.try_acquire_owned();
        let permit = permit.map_err(|_| Failure::Unavailable)?;
        self.driver.wait_for_size(freshness).await.map(|()| permit)
    }

    /// Reads a page and its proofs: from memory on one of `threads`, or from the disk in the read pool.
    async fn read_ledger(&self, caller: Caller, page: PageSize, threads: &Threads) {
        let costs = self.resources.get_costs();
        let cost_ns = costs.page_ns + costs.get_entries_ns(page.entry_count, page.entry_bytes);
        if !page.needs_disk {
            return threads.spend_time(cost_ns).await;
        }
        let _permit = self.get_limits(caller).reads.acquire_owned().await;
        let mut thread = self.read_pool.acquire_thread().await;
        thread.access_disk(page.entry_bytes as usize).await;
        thread.spend_time(cost_ns).await;
    }

    async fn open_append(&self, caller: Caller) -> Result<IngressCall, Failure> {
        let Caller::Member(member_id) = caller else { return Err(Failure::Refused) };
        self.read_ledger(caller, PageSize::default(), &self.resources.workers).await;
        Ok(self.ingress.open_call(member_id, self.resources.get_readable_size()))
    }

    /// A client that does not read its responses is not read either.
    async fn serve_append(
        &self,
        caller: Caller,
        known_size: u64,
        connection: &Connection,
    ) -> Result<(), Failure> {
        let freshness = Freshness { min_size: known_size, wait: CATCH_UP_WAIT };
        let _permit = self.start_call(caller, freshness).await?;
        let (call, workers) = (self.open_append(caller).await?, &self.resources.workers);
        let bytes = get_response_bytes(None, known_size.count_ones().into());
        let response = NodeResponse::AppendStarted;
        connection.write_message(&mut workers.acquire_thread().await, response, bytes).await;
        let mut may_read = true;
        let wait_for_request = async || {
            connection.wait_for_input().await;
            self.ingress.wait_for_batch_time().await;
        };
        loop {
            tokio::select! {
                biased;
                () = call.replies.wait_until(None) => {
                    let mut thread = self.resources.committer.acquire_thread().await;
                    while let Some(answers) = call.replies.pop_item() {
                        may_read |= answers.may_read;
                        self.send_answers(connection, answers, &mut thread).await;
                    }
                }
                () = wait_for_request(), if may_read => {
                    let Some((ClientRequest::Submit(submission), mut thread)) =
                        connection.read_message(&self.resources.append).await else { return Ok(()) };
                    let costs = self.resources.get_costs();
                    thread.defer_cost(costs.response_ns - costs.get_committer_response_ns());
                    may_read = call.submit(&submission, &mut thread).await;
                    while may_read && let Some((ClientRequest::Submit(next), bytes)) = connection.pop_message() {
                        thread.defer_cost(self.resources.get_costs().socket_read_byte_ns * bytes as f64);
                        may_read = call.submit(&next, &mut thread).await;
                    }
                }
            }
            connection.wait_for_space().await;
        }
    }

    async fn send_answers(
        &self,
        connection: &Connection,
        answers: nuvale_stages::Reply,
        thread: &mut Thread<'_>,
    ) {
        if !answers.has_answers() {
            return;
        }
        let mut proof_hash_count = 0;
        if let Some(certificate) = &answers.certificate {
            let leaf_count = certificate.checkpoint().size - answers.proven_size;
            proof_hash_count = estimate_proof_length(leaf_count, answers.appended.len() as u64);
            thread.defer_cost(self.resources.get_costs().get_committer_response_ns());
        }
        let bytes = get_response_bytes(answers.certificate.as_ref(), proof_hash_count);
        connection
            .write_message(thread, NodeResponse::Answers { answers, proof_hash_count }, bytes)
            .await;
    }

    async fn answer_call(
        &self,
        caller: Caller,
        freshness: Freshness,
        method: Method,
    ) -> Result<Reply, Failure> {
        let _permit = self.start_call(caller, freshness).await?;
        let size = self.resources.get_readable_size();
        let certificate = self.resources.get_process().state.certificate().cloned();
        let history = &self.resources.cluster.history;
        let (entries, page) = match method {
            Method::Read { from_position, max_count } => {
                let positions =
                    from_position..size.min(from_position + max_count.min(MAX_READ_LEAVES));
                (Vec::new(), history.borrow().measure_page(positions, caller, MAX_PAGE_BYTES))
            }
            Method::ReadStream { stream, query } => {
                history.borrow().read_stream(stream, query, size, MAX_PAGE_BYTES)
            }
        };
        self.read_ledger(caller, page, &self.resources.read_network).await;
        Ok(Reply { certificate, page, entries, proof_hash_count: estimate_proof_length(size, 1) })
    }

    async fn send_reply(
        &self,
        connection: &Connection,
        call_index: u64,
        result: Result<Reply, Failure>,
    ) {
        let bytes = result.as_ref().map_or(MESSAGE_OVERHEAD_BYTES, |reply| {
            get_response_bytes(
                reply.certificate.as_ref(),
                reply.proof_hash_count + reply.page.leaf_count,
            ) + reply.page.entry_bytes as usize
        });
        let (mut thread, costs) =
            (self.resources.read_network.acquire_thread().await, self.resources.get_costs());
        thread.defer_cost(costs.copy_byte_ns * bytes as f64);
        connection
            .write_message(&mut thread, NodeResponse::Reply { call_index, result }, bytes)
            .await;
    }
}
