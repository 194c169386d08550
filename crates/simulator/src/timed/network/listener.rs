//! Opens connections: the TCP handshake, the listen backlog and the TLS 1.3 handshake.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nuvale_flow::limits::{HANDSHAKE_TIMEOUT, LISTEN_BACKLOG, MAX_CONCURRENT_HANDSHAKES};
use tokio::sync::Semaphore;

use super::{Interface, Socket};
use crate::timed::executor::{Queue, run_with_timeout, sleep_for, spawn_task};
use crate::timed::machine::Threads;

/// Linux's timeout for a lost SYN, which doubles with each retransmission.
const SYN_TIMEOUT: Duration = Duration::from_secs(1);

/// A port. It outlives the processes that listen on it. `Peer` is what a client's key proves.
pub struct Listener<Peer, Request, Response> {
    interface: Rc<Interface>,
    is_open: Cell<bool>,
    backlog: Queue<(Peer, Socket<Response, Request>)>,
    connection_count: Cell<u64>,
}

/// Closes the port when it is dropped.
struct Binding<'port, Peer, Request, Response>(&'port Listener<Peer, Request, Response>);

impl<Peer, Request, Response> Drop for Binding<'_, Peer, Request, Response> {
    fn drop(&mut self) {
        self.0.is_open.set(false);
        while self.0.backlog.pop_item().is_some() {}
    }
}

impl<Peer: 'static, Request: 'static, Response: 'static> Listener<Peer, Request, Response> {
    pub fn new(interface: &Rc<Interface>) -> Self {
        Self {
            interface: interface.clone(),
            is_open: Cell::new(false),
            backlog: Queue::default(),
            connection_count: Cell::new(0),
        }
    }

    /// How many TCP connections were opened.
    pub fn get_connection_count(&self) -> u64 {
        self.connection_count.get()
    }

    /// Calls `serve` with each connection whose handshake succeeds. Never returns.
    pub async fn accept_connections(
        &self,
        threads: Rc<Threads>,
        serve: impl Fn(Peer, Socket<Response, Request>) + Clone + 'static,
    ) {
        self.is_open.set(true);
        let _binding = Binding(self);
        let handshakes = Arc::new(Semaphore::new(MAX_CONCURRENT_HANDSHAKES));
        let flight_ns = self.interface.machine.profile.costs.server_handshake_ns / 2.0;
        loop {
            let permit = handshakes.clone().acquire_owned().await;
            let (peer, socket) = self.backlog.receive_item().await;
            let (threads, serve) = (threads.clone(), serve.clone());
            let task = spawn_task(async move {
                let handshake = async {
                    for _ in 0..2 {
                        socket.read_handshake().await?;
                        threads.spend_time(flight_ns).await;
                        socket.push_handshake();
                    }
                    Some(())
                };
                if run_with_timeout(HANDSHAKE_TIMEOUT, handshake).await.flatten().is_some() {
                    serve(peer, socket);
                }
                drop(permit);
            });
            task.detach();
        }
    }

    /// The kernel answers, even for a paused process. Returns `None` if the port is closed.
    pub async fn connect_tcp(
        &self,
        source: &Rc<Interface>,
        peer: Peer,
    ) -> Option<Socket<Request, Response>> {
        let (destination, mut timeout) = (&self.interface, SYN_TIMEOUT);
        while !source.can_reach(destination) || self.backlog.get_length() >= LISTEN_BACKLOG as usize
        {
            sleep_for(timeout).await;
            timeout *= 2;
        }
        sleep_for(source.get_delay(destination) + destination.get_delay(source)).await;
        if !self.is_open.get() {
            return None;
        }
        let (client_end, server_end) = Socket::create_pair(source, destination);
        self.backlog.push_item((peer, server_end));
        self.connection_count.update(|count| count + 1);
        Some(client_end)
    }
}

/// Returns once the server's first data shows that it has accepted the client's key.
pub async fn connect_tls<Request, Response>(
    socket: Socket<Request, Response>,
    threads: &Threads,
) -> Option<Socket<Request, Response>> {
    for _ in 0..2 {
        threads.spend_time(socket.get_costs().client_handshake_ns / 2.0).await;
        socket.push_handshake();
        socket.read_handshake().await?;
    }
    Some(socket)
}
