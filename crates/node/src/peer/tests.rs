//! Moves a real connection between the readers of a payload thread and those of the consensus thread.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_api::event_loop::{EventLoop, LoopEvent};
use nuvale_api::tls::{TlsSocket, build_client_config, build_server_config, get_server_name};
use nuvale_consensus::{Input, JoinReply, JoinRequest};
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_flow::peer::Channel;
use nuvale_types::fixtures::{build_committee, derive_host_key};
use nuvale_types::{
    Batch, BatchHeader, Epoch, EpochChain, MemberId, NodeId, PublicKey, StreamId, StreamKey,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::link::{Link, SOCKET_BUFFER_BYTES};
use super::reader::{MAX_INLINE_BYTES, MIN_UNLOADED_DURATION};
use super::socket::PeerSocket;
use super::{
    Frame, Inbound, InlineReaders, JoinHandler, OpenConnection, PeerInputs, PeerReaders, Peers,
    Reader,
};
use crate::events::EventSender;
use crate::listener::buffer_socket;
use crate::membership::Membership;
use crate::metrics::Metrics;

const TIMEOUT: Duration = Duration::from_secs(30);

struct NoJoins;

impl JoinHandler for NoJoins {
    fn serve_request(&self, _: NodeId, _: JoinRequest) {}

    fn queue_reply(&self, _: NodeId, _: PublicKey, _: JoinReply) {}
}

async fn connect_sockets(metrics: Arc<Metrics>) -> [PeerSocket; 2] {
    let (listener, key) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), derive_host_key(NodeId(0)));
    let dialed = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let [dialed, accepted] = [dialed, listener.accept().await.unwrap().0]
        .map(|stream| buffer_socket(stream, SOCKET_BUFFER_BYTES).unwrap());
    let (client, server) = tokio::join!(
        TlsConnector::from(build_client_config(&key, key.public_key(), &[]))
            .connect(get_server_name(), dialed),
        TlsAcceptor::from(build_server_config(&key, Arc::new(|_| true), &[])).accept(accepted),
    );
    let (client, server) = (client.unwrap().into_inner(), server.unwrap().into_inner());
    [TlsSocket::new(client.0, client.1), TlsSocket::new(server.0, server.1)]
        .map(|socket| PeerSocket::new(socket.unwrap(), metrics.clone()))
}

/// Node 0 with an inline payload connection from node 1. One thread runs both event loops.
struct TestNode {
    sender: PeerSocket,
    payload: (EventLoop<Option<Box<Reader>>>, PeerReaders),
    consensus: (EventLoop<()>, InlineReaders),
    /// The nonce of each delivered batch, and whether an inline reader has verified it.
    deliveries: RefCell<Vec<(u64, bool)>>,
    failure: oneshot::Receiver<anyhow::Error>,
}

impl TestNode {
    async fn start() -> Self {
        let ([sender, socket], committee) =
            (connect_sockets(Arc::new(Metrics::new())).await, build_committee(4, 1));
        let [own, peer] = [0, 1].map(|index| committee.configuration().nodes[index].clone());
        let (epochs, events) = (EpochChain::from_committee(committee), EventSender::new(drop));
        let committee = watch::channel(epochs.current().clone()).1;
        let inbound = Arc::new(Inbound {
            membership: Membership::new(own.id, own.host_key, own.enclave_key, committee, epochs),
            peers: Arc::default(),
            joins: Box::new(NoJoins),
            events: events.clone(),
            security: Metrics::new().security,
            forwarded_frames: Default::default(),
            unauthenticated_batches: Default::default(),
            certified_batches: Default::default(),
        });
        let (link, (on_failure, failure)) = (Link::new(&peer, events).0, oneshot::channel());
        let (channel, socket) = (Channel::Payload, Arc::new(socket));
        let connection = OpenConnection { link, channel, socket, inbound, on_failure };
        let payload_loop = EventLoop::new().unwrap();
        let mailbox = payload_loop.get_mailbox();
        mailbox.send_message(Some(Reader::new(connection, Some(mailbox.clone()))));
        let mut node = Self {
            sender,
            payload: (payload_loop, PeerReaders::default()),
            consensus: (EventLoop::new().unwrap(), InlineReaders::new()),
            deliveries: RefCell::default(),
            failure,
        };
        std::thread::sleep(MIN_UNLOADED_DURATION);
        node.run_turns();
        node
    }

    fn send_batch(&self, nonce: u64, epoch: Epoch, entry_bytes: usize) {
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        let submission = ChainBuilder::new(build_committee(4, 1))
            .sign_next_submission(stream, &[vec![1; entry_bytes]]);
        let header = BatchHeader { epoch, origin: NodeId(1), nonce, control_records: Vec::new() };
        let batch = Batch::new(header, vec![submission]);
        self.sender.queue_frame(Frame::Batch(batch.encoded().clone()));
        self.sender.flush_frames();
    }

    /// Runs one turn of each loop.
    fn run_turns(&mut self) {
        let record_delivery = |delivery: PeerInputs, is_inline| {
            for input in delivery.inputs {
                if let Input::Batch { batch, .. } = input {
                    self.deliveries.borrow_mut().push((batch.header().nonce, is_inline));
                }
            }
        };
        let ((payload_loop, readers), (consensus_loop, inline_readers)) =
            (&mut self.payload, &mut self.consensus);
        let (mut payload_events, mut consensus_events) = (Vec::new(), Vec::new());
        consensus_loop.wait_for_events(Some(Instant::now()), &mut consensus_events);
        for event in consensus_events {
            assert!(matches!(event, LoopEvent::Socket(it) if inline_readers.handle_readiness(it)));
        }
        let consensus_registry = consensus_loop.get_registry();
        inline_readers.read_connections(consensus_registry, |it| record_delivery(it, true));

        payload_loop.wait_for_events(Some(Instant::now()), &mut payload_events);
        let registry = payload_loop.get_registry();
        for event in payload_events {
            match event {
                LoopEvent::Message(reader) => readers.add_reader(reader.unwrap(), registry),
                LoopEvent::Socket(readiness) => readers.handle_readiness(readiness),
            }
        }
        readers.read_connections(|it| record_delivery(it, false));
        readers.move_readers(registry, |it| inline_readers.add_reader(it, consensus_registry));
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !is_done(self) {
            assert!(Instant::now() < deadline, "timeout, with deliveries {:?}", self.deliveries);
            self.run_turns();
        }
    }
}

#[tokio::test]
async fn a_long_batch_and_its_successors_go_to_the_payload_thread_even_if_the_connection_ends() {
    // The first long batch is complete at the second read, and the other one is not.
    for long_bytes in [MAX_INLINE_BYTES, 4 * MAX_INLINE_BYTES] {
        let mut node = TestNode::start().await;
        for (nonce, entry_bytes) in (0..).zip([10, long_bytes, 10]) {
            node.send_batch(nonce, Epoch(0), entry_bytes);
        }
        node.sender.shut_down();
        node.run_until(|node| !node.failure.is_empty());
        assert_eq!(node.deliveries.take(), [(0, true), (1, false), (2, false)], "{long_bytes}");
    }
}

#[tokio::test]
async fn a_connection_with_a_batch_of_the_next_epoch_stays_on_the_payload_thread() {
    let mut node = TestNode::start().await;
    node.send_batch(0, Epoch(1), 10);
    node.send_batch(1, Epoch(0), 10);
    node.run_until(|node| node.deliveries.borrow().len() == 1);
    std::thread::sleep(MIN_UNLOADED_DURATION);
    node.run_turns();
    node.send_batch(2, Epoch(0), 10);
    node.run_until(|node| node.deliveries.borrow().len() == 2);
    assert_eq!(node.deliveries.take()[1], (2, false));
}

#[tokio::test]
async fn a_removed_node_gets_requests_and_no_payload() {
    let (outgoing, committee) = (build_committee(5, 1), Arc::new(build_committee(4, 1)));
    let (peers, nodes) = (Peers::default(), &outgoing.configuration().nodes);
    let start_link = |identity: &_| Link::new(identity, EventSender::new(drop)).0;
    peers.apply_committee(&committee, nodes, NodeId(0), None, start_link);
    for (node, is_removed) in [(&nodes[3], false), (&nodes[4], true)] {
        let metrics = Arc::new(Metrics::new());
        let [socket, _recipient] = connect_sockets(metrics.clone()).await;
        let link = peers.find_link(&node.host_key).unwrap();
        link.set_connection(Channel::Payload, Some(Arc::new(socket)));
        for frame in [Frame::Batch(vec![1].into()), Frame::Message(vec![1].into())] {
            peers.send_frame(node.id, Channel::Payload, frame);
        }
        assert_eq!(metrics.sent_frames.get(), if is_removed { 1 } else { 2 });
        assert_eq!(peers.try_start_read(node.id).is_none(), is_removed);
    }
}
