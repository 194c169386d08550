//! A client's connections for reads: one per node, opened by the first call that needs it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use nuvale_flow::Failure;
use nuvale_flow::limits::{CATCH_UP_WAIT, LONG_POLL_WAIT};
use nuvale_types::NodeId;
use tokio::sync::{SetOnce, oneshot};

use super::session::{Connection, Session};
use crate::timed::executor::{Task, run_with_timeout, spawn_task};
use crate::timed::protocol::{
    ClientRequest, Freshness, MESSAGE_OVERHEAD_BYTES, Method, NodeResponse, Reply,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct ChannelState {
    /// `None` if connecting has failed.
    connection: SetOnce<Option<Connection>>,
    is_closed: Cell<bool>,
    call_count: Cell<u64>,
    replies: RefCell<BTreeMap<u64, oneshot::Sender<Result<Reply, Failure>>>>,
}

impl ChannelState {
    async fn read_replies(self: Rc<Self>, session: Rc<Session>, node_id: NodeId) {
        let connection =
            run_with_timeout(CONNECT_TIMEOUT, session.connect(node_id)).await.flatten();
        assert!(self.connection.set(connection).is_ok(), "a channel connects once");
        while let Some(Some(connection)) = self.connection.get()
            && let Some((response, mut thread)) = connection.read_message(&session.thread).await
        {
            thread.spend_time(0.0).await;
            if let NodeResponse::Reply { call_index, result } = response
                && let Some(sender) = self.replies.borrow_mut().remove(&call_index)
            {
                let _ = sender.send(result);
            }
        }
        self.is_closed.set(true);
        self.replies.take();
    }
}

/// The connection closes when no call and no client holds it.
struct Channel {
    state: Rc<ChannelState>,
    _reader: Task,
}

/// Cancels a call that ends without a reply.
struct CallGuard<'channel>(&'channel ChannelState, &'channel Connection, u64);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let Self(state, connection, call_index) = *self;
        if state.replies.borrow_mut().remove(&call_index).is_some() {
            connection.push_message(ClientRequest::Cancel { call_index }, MESSAGE_OVERHEAD_BYTES);
        }
    }
}

pub struct Client {
    pub session: Rc<Session>,
    channels: RefCell<BTreeMap<NodeId, Rc<Channel>>>,
}

impl Client {
    pub fn new(session: Rc<Session>) -> Rc<Self> {
        Rc::new(Self { session, channels: RefCell::default() })
    }

    /// Calls in progress keep the connection.
    pub fn discard_connection(&self, node_id: NodeId) {
        self.channels.borrow_mut().remove(&node_id);
    }

    fn get_channel(&self, node_id: NodeId) -> Rc<Channel> {
        let mut channels = self.channels.borrow_mut();
        if channels.get(&node_id).is_none_or(|channel| channel.state.is_closed.get()) {
            let state = Rc::new(ChannelState::default());
            let _reader = spawn_task(state.clone().read_replies(self.session.clone(), node_id));
            channels.insert(node_id, Rc::new(Channel { state, _reader }));
        }
        channels[&node_id].clone()
    }

    /// Returns the verified reply of a node that has `min_size` entries and the highest checkpoint.
    pub async fn call_node(
        &self,
        node_id: NodeId,
        min_size: u64,
        method: Method,
    ) -> Result<Reply, Failure> {
        let (session, costs) = (&self.session, self.session.get_costs());
        let known_size = session.known_size.get();
        let wait = if min_size > known_size { LONG_POLL_WAIT } else { CATCH_UP_WAIT };
        let freshness = Freshness { min_size: min_size.max(known_size), wait };
        let reply =
            self.exchange_messages(&self.get_channel(node_id).state, freshness, method).await?;
        let cost_ns = session.accept_certificate(reply.certificate.as_ref())
            + costs.get_entries_ns(reply.page.entry_count, reply.page.entry_bytes)
            + costs.get_proof_check_ns(reply.page.leaf_count, reply.proof_hash_count);
        session.thread.spend_time(cost_ns).await;
        Ok(reply)
    }

    async fn exchange_messages(
        &self,
        state: &ChannelState,
        freshness: Freshness,
        method: Method,
    ) -> Result<Reply, Failure> {
        let connection = state.connection.wait().await.as_ref().ok_or(Failure::Connection)?;
        let (costs, bytes) = (self.session.get_costs(), MESSAGE_OVERHEAD_BYTES);
        self.session.thread.spend_time(costs.client_read_ns + costs.get_write_ns(bytes)).await;
        if state.is_closed.get() {
            return Err(Failure::Connection);
        }
        let call_index = state.call_count.replace(state.call_count.get() + 1);
        let (sender, receiver) = oneshot::channel();
        state.replies.borrow_mut().insert(call_index, sender);
        connection.push_message(ClientRequest::Call { call_index, freshness, method }, bytes);
        let _guard = CallGuard(state, connection, call_index);
        receiver.await.unwrap_or(Err(Failure::Connection))
    }
}
