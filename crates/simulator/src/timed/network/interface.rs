//! Moves the bytes of connections between network interfaces.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use nuvale_flow::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::timed::executor::{Signal, call_at, read_time, sleep_until, spawn_task};
use crate::timed::machine::{Machine, Thread, Threads};
use crate::timed::profile::{Tunnel, convert_ms};

/// Ethernet, IP, TCP and TLS.
const HEADER_BYTES: u64 = 100;
/// Linux's lowest timeout, which doubles with each retransmission.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The stack waits for the link only once it is this far ahead of it.
const MAX_LINK_BACKLOG: Duration = Duration::from_micros(20);

/// One direction of a machine's link.
#[derive(Default)]
struct Direction {
    /// The pipes with a packet to process. Each gets one turn in a round.
    pipes: RefCell<Vec<Rc<Pipe>>>,
    /// Wakes the task that serves this direction.
    signal: Rc<Signal>,
    link_idle_at: Cell<Timestamp>,
    byte_count: Cell<u64>,
    packet_count: Cell<u64>,
}

impl Direction {
    fn push_pipe(&self, pipe: Rc<Pipe>) {
        self.pipes.borrow_mut().push(pipe);
        self.signal.notify();
    }
}

#[derive(Clone, Copy)]
enum Role {
    Sender,
    Receiver,
}

pub struct Interface {
    pub machine: Rc<Machine>,
    /// Machines on different sides of a partition cannot reach each other. `None` reaches all.
    pub partition_side: Cell<Option<bool>>,
    pub has_power: Cell<bool>,
    site_index: usize,
    /// Selects the round-trip times to each other machine.
    random_key: u64,
    stack: Threads,
    outbound: Direction,
    inbound: Direction,
}

impl Interface {
    pub fn start(machine: Rc<Machine>, site_index: usize) -> Rc<Self> {
        let has_tunnel = machine.profile.network.tunnel.is_some();
        let outbound = Direction::default();
        let signal = if has_tunnel { outbound.signal.clone() } else { Rc::default() };
        let interface = Rc::new(Self {
            stack: Threads::new(&machine, "network stack", 1),
            machine,
            partition_side: Cell::new(None),
            has_power: Cell::new(true),
            site_index,
            random_key: crate::timed::executor::draw_random(),
            outbound,
            inbound: Direction { signal, ..Direction::default() },
        });
        let roles: &[&[Role]] = match has_tunnel {
            true => &[&[Role::Sender, Role::Receiver]],
            false => &[&[Role::Sender], &[Role::Receiver]],
        };
        roles.iter().for_each(|roles| spawn_task(interface.clone().run_stack(roles)).detach());
        interface
    }

    /// Sent and received.
    pub fn get_byte_counts(&self) -> [u64; 2] {
        [self.outbound.byte_count.get(), self.inbound.byte_count.get()]
    }

    pub fn get_sent_packet_count(&self) -> u64 {
        self.outbound.packet_count.get()
    }

    pub fn can_reach(&self, other: &Self) -> bool {
        let sides = self.partition_side.get().zip(other.partition_side.get());
        self.has_power.get() && other.has_power.get() && sides.is_none_or(|(own, its)| own == its)
    }

    /// Half of the pair's current round trip. It depends on the time and not on the traffic,
    /// because packets stay in order: with one draw per packet, a busy connection would always wait
    /// for the highest of many draws.
    pub(super) fn get_delay(&self, destination: &Self) -> Duration {
        let profile = &self.machine.profile;
        let pair_key = self.random_key ^ destination.random_key;
        let period_ns = (profile.network.round_trip_period_ms * 1e6) as u64;
        let period_index = (read_time().as_nanos() as u64 + pair_key % period_ns) / period_ns;
        let fraction = Xoshiro256PlusPlus::seed_from_u64(pair_key ^ period_index).random();
        let site = profile.sites.get(self.site_index);
        let distance_ms = site.map_or(0.0, |site| site.round_trips_ms[destination.site_index]);
        let factor = self.machine.delay_factor.midpoint(destination.machine.delay_factor);
        let round_trip_ms =
            factor * profile.network.round_trip_ms.get_quantile(fraction) + distance_ms;
        convert_ms(round_trip_ms / 2.0 + self.machine.slowdown.get().delay_ms)
    }

    fn get_direction(&self, role: Role) -> &Direction {
        match role {
            Role::Sender => &self.outbound,
            Role::Receiver => &self.inbound,
        }
    }

    /// Serves the waiting pipes in rounds. The busier a tunnel is, the longer its rounds take, and
    /// the more packets share a transfer. A stack in the kernel needs no thread to wake up.
    async fn run_stack(self: Rc<Self>, roles: &[Role]) {
        let has_tunnel = self.machine.profile.network.tunnel.is_some();
        let is_same_transfer =
            |left: &Rc<Pipe>, right: &Rc<Pipe>| has_tunnel && left.pair_key == right.pair_key;
        let mut pipes = Vec::new();
        loop {
            while roles.iter().all(|role| self.get_direction(*role).pipes.borrow().is_empty()) {
                self.get_direction(roles[0]).signal.wait_until(None).await;
            }
            let mut thread =
                if has_tunnel { Some(self.stack.acquire_thread().await) } else { None };
            for &role in roles {
                std::mem::swap(&mut pipes, &mut *self.get_direction(role).pipes.borrow_mut());
                if has_tunnel {
                    group_pipes(&mut pipes);
                }
                for transfer in pipes.chunk_by(is_same_transfer) {
                    match role {
                        Role::Sender => self.send_packets(transfer, thread.as_mut()).await,
                        Role::Receiver => self.receive_packets(transfer, thread.as_mut()).await,
                    }
                }
                pipes.clear();
            }
        }
    }

    /// Spends the CPU time of one transfer, and returns when the link has carried it.
    async fn process_packets(
        &self,
        role: Role,
        packet_count: u64,
        payload_bytes: u64,
        tunnel_thread: Option<&mut Thread<'_>>,
    ) -> Timestamp {
        let (network, direction) = (&self.machine.profile.network, self.get_direction(role));
        let bytes = payload_bytes + HEADER_BYTES * packet_count;
        let cost_ns = network.packet_ns * packet_count as f64 + network.byte_ns * bytes as f64;
        let end_time = match tunnel_thread.zip(network.tunnel) {
            Some((thread, Tunnel { transfer_ns, interrupt_ratio })) => {
                thread.preempt_core(transfer_ns + cost_ns, interrupt_ratio)
            }
            None => self.stack.preempt_core(cost_ns),
        };
        sleep_until(end_time).await;
        direction.byte_count.update(|count| count + bytes);
        direction.packet_count.update(|count| count + packet_count);
        let slowed_rate = self.machine.slowdown.get().get_link_bytes_per_second();
        let bytes_per_s = slowed_rate.unwrap_or(network.bytes_per_s);
        let transfer_time = Duration::from_nanos((1e9 * bytes as f64 / bytes_per_s) as u64);
        let start = direction.link_idle_at.get().max(read_time());
        direction.link_idle_at.set(start + transfer_time);
        sleep_until(start - MAX_LINK_BACKLOG).await;
        start + transfer_time
    }

    /// Sends one packet of each of `pipes`, which have the same destination.
    async fn send_packets(&self, pipes: &[Rc<Pipe>], thread: Option<&mut Thread<'_>>) {
        let destination = &pipes[0].destination;
        if !self.can_reach(destination) {
            pipes.iter().for_each(|pipe| pipe.clone().retransmit_after(RETRANSMISSION_TIMEOUT));
            return;
        }
        let bytes = pipes.iter().map(|pipe| pipe.send_packet()).sum();
        let sent_at = self.process_packets(Role::Sender, pipes.len() as u64, bytes, thread).await;
        let arrival_time = sent_at + self.get_delay(destination);
        pipes.iter().for_each(|pipe| pipe.clone().schedule_arrival(arrival_time));
    }

    async fn receive_packets(&self, pipes: &[Rc<Pipe>], thread: Option<&mut Thread<'_>>) {
        let (mut packet_count, mut bytes) = (0, 0);
        for pipe in pipes {
            packet_count += pipe.receive_packets();
            bytes += pipe.received_bytes.get() - pipe.delivered_bytes.get();
        }
        self.process_packets(Role::Receiver, packet_count, bytes, thread).await;
        pipes.iter().for_each(Pipe::deliver_packets);
    }
}

/// Makes the pipes of each pair of machines adjacent. Pairs keep the order of their first pipes.
fn group_pipes(pipes: &mut [Rc<Pipe>]) {
    let pair_keys: Vec<_> = pipes.iter().map(|pipe| pipe.pair_key).collect();
    pipes.sort_by_cached_key(|pipe| pair_keys.iter().position(|key| *key == pipe.pair_key));
}

/// One direction of a connection. It carries only the lengths of the messages.
pub(super) struct Pipe {
    pub source: Rc<Interface>,
    destination: Rc<Interface>,
    /// The same for all pipes between two machines.
    pair_key: u64,
    /// The offset after each message that is written and not read.
    message_ends: RefCell<VecDeque<u64>>,
    written_bytes: Cell<u64>,
    sent_bytes: Cell<u64>,
    /// What the destination's stack has taken. It delivers that after its CPU time.
    received_bytes: Cell<u64>,
    delivered_bytes: Cell<u64>,
    /// The offset after each packet that is sent and not received, and how many have arrived.
    packet_ends: RefCell<VecDeque<u64>>,
    arrived_count: Cell<u64>,
    last_arrival_time: Cell<Timestamp>,
    /// Whether the pipe waits in, or is being processed by, the source's and destination's queue.
    is_sending: Cell<bool>,
    is_receiving: Cell<bool>,
    pub readable: Signal,
    pub writable: Signal,
}

impl Pipe {
    pub fn new(source: &Rc<Interface>, destination: &Rc<Interface>) -> Self {
        Self {
            source: source.clone(),
            destination: destination.clone(),
            pair_key: source.random_key ^ destination.random_key,
            message_ends: RefCell::default(),
            written_bytes: Cell::new(0),
            sent_bytes: Cell::new(0),
            received_bytes: Cell::new(0),
            delivered_bytes: Cell::new(0),
            packet_ends: RefCell::default(),
            arrived_count: Cell::new(0),
            last_arrival_time: Cell::default(),
            is_sending: Cell::new(false),
            is_receiving: Cell::new(false),
            readable: Signal::default(),
            writable: Signal::default(),
        }
    }

    fn get_buffer_bytes(&self) -> u64 {
        self.source.machine.profile.network.socket_buffer_bytes
    }

    pub fn has_space(&self) -> bool {
        self.written_bytes.get() - self.sent_bytes.get() < self.get_buffer_bytes()
    }

    pub fn has_message(&self) -> bool {
        self.message_ends.borrow().front().is_some_and(|end| *end <= self.delivered_bytes.get())
    }

    pub fn push_message(self: &Rc<Self>, bytes: u64) {
        self.written_bytes.update(|written_bytes| written_bytes + bytes);
        self.message_ends.borrow_mut().push_back(self.written_bytes.get());
        self.start_sending();
    }

    pub fn pop_message(self: &Rc<Self>) {
        self.message_ends.borrow_mut().pop_front();
        self.start_sending();
    }

    /// Forgets the messages that have not reached the socket buffer, or without power the link.
    /// Returns how many remain.
    pub fn discard_unsent_messages(&self) -> usize {
        let kept_bytes = if self.source.has_power.get() { self.get_buffer_bytes() } else { 0 };
        let (sent_bytes, mut ends) = (self.sent_bytes.get(), self.message_ends.borrow_mut());
        ends.retain(|end| *end <= sent_bytes + kept_bytes);
        self.written_bytes.set(ends.back().map_or(sent_bytes, |end| sent_bytes.max(*end)));
        ends.len()
    }

    /// The receiver's window starts after its first message, which it collects in its own memory.
    fn get_sendable_bytes(&self) -> u64 {
        let first_end = self.message_ends.borrow().front().copied().unwrap_or(u64::MAX);
        let window_end = first_end.min(self.delivered_bytes.get()) + self.get_buffer_bytes();
        self.written_bytes.get().min(window_end).saturating_sub(self.sent_bytes.get())
    }

    fn get_max_packet_bytes(&self) -> u64 {
        self.source.machine.profile.network.max_packet_bytes
    }

    /// Returns the length of the packet.
    fn send_packet(&self) -> u64 {
        let bytes = self.get_sendable_bytes().min(self.get_max_packet_bytes());
        self.sent_bytes.update(|sent_bytes| sent_bytes + bytes);
        self.packet_ends.borrow_mut().push_back(self.sent_bytes.get());
        self.writable.notify();
        bytes
    }

    fn schedule_arrival(self: Rc<Self>, arrival_time: Timestamp) {
        self.last_arrival_time.update(|time| time.max(arrival_time));
        self.is_sending.set(false);
        self.start_sending();
        call_at(self.last_arrival_time.get(), move || {
            self.arrived_count.update(|count| count + 1);
            self.start_receiving();
        });
    }

    /// Takes arrived packets that together have at most the length of one. Returns their number.
    fn receive_packets(&self) -> u64 {
        let max_end = self.received_bytes.get() + self.get_max_packet_bytes();
        let (mut ends, mut packet_count) = (self.packet_ends.borrow_mut(), 0);
        while packet_count < self.arrived_count.get()
            && let Some(end) = ends.pop_front_if(|end| *end <= max_end)
        {
            self.received_bytes.set(end);
            packet_count += 1;
        }
        self.arrived_count.update(|count| count - packet_count);
        packet_count
    }

    fn deliver_packets(self: &Rc<Self>) {
        self.delivered_bytes.set(self.received_bytes.get());
        if self.has_message() {
            self.readable.notify();
        }
        self.is_receiving.set(false);
        self.start_receiving();
        self.start_sending();
    }

    fn start_sending(self: &Rc<Self>) {
        if self.get_sendable_bytes() > 0 && !self.is_sending.replace(true) {
            self.source.outbound.push_pipe(self.clone());
        }
    }

    fn start_receiving(self: &Rc<Self>) {
        if self.arrived_count.get() > 0 && !self.is_receiving.replace(true) {
            self.destination.inbound.push_pipe(self.clone());
        }
    }

    fn retransmit_after(self: Rc<Self>, timeout: Duration) {
        call_at(read_time() + timeout, move || match self.source.can_reach(&self.destination) {
            true => self.source.outbound.push_pipe(self.clone()),
            false => self.retransmit_after(2 * timeout),
        });
    }
}
