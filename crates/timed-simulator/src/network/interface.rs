//! Moves the bytes of connections between network interfaces.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use nuvale_flow::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::executor::{Queue, Signal, call_at, read_time, sleep_until, spawn_task};
use crate::machine::{Machine, Threads};
use crate::profile::convert_ms;

/// Ethernet, IP, TCP and TLS.
const HEADER_BYTES: u64 = 100;
/// Linux's lowest timeout, which doubles with each retransmission.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The stack waits for the link only once it is this far ahead of it.
const MAX_LINK_BACKLOG: Duration = Duration::from_micros(20);

/// One direction of a machine's link.
#[derive(Default)]
struct Direction {
    /// The pipes with a packet to process, which take turns.
    pipes: Queue<Rc<Pipe>>,
    link_idle_at: Cell<Timestamp>,
    byte_count: Cell<u64>,
    packet_count: Cell<u64>,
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
        let interface = Rc::new(Self {
            stack: Threads::new(&machine, "network stack", 0),
            machine,
            partition_side: Cell::new(None),
            has_power: Cell::new(true),
            site_index,
            random_key: crate::executor::draw_random(),
            outbound: Direction::default(),
            inbound: Direction::default(),
        });
        spawn_task(interface.clone().send_packets()).detach();
        spawn_task(interface.clone().receive_packets()).detach();
        interface
    }

    /// Sent and received.
    pub fn get_byte_counts(&self) -> [u64; 2] {
        [self.outbound.byte_count.get(), self.inbound.byte_count.get()]
    }

    pub fn get_sent_packet_count(&self) -> u64 {
        self.outbound.packet_count.get()
    }

    pub(super) fn can_reach(&self, other: &Self) -> bool {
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
        let round_trip_ms = profile.network.round_trip_ms.get_quantile(fraction) + distance_ms;
        convert_ms(round_trip_ms / 2.0 + self.machine.slowdown.get().delay_ms)
    }

    /// Spends the CPU time of a packet, and returns when the link has carried it.
    async fn process_packet(&self, direction: &Direction, payload_bytes: u64) -> Timestamp {
        let (network, bytes) = (&self.machine.profile.network, payload_bytes + HEADER_BYTES);
        self.stack.occupy_core(network.packet_ns + network.byte_ns * bytes as f64).await;
        direction.byte_count.update(|count| count + bytes);
        direction.packet_count.update(|count| count + 1);
        let transfer_time = Duration::from_nanos((1e9 * bytes as f64 / network.bytes_per_s) as u64);
        let start = direction.link_idle_at.get().max(read_time());
        direction.link_idle_at.set(start + transfer_time);
        sleep_until(start - MAX_LINK_BACKLOG).await;
        start + transfer_time
    }

    async fn send_packets(self: Rc<Self>) {
        loop {
            let pipe = self.outbound.pipes.receive_item().await;
            if !self.can_reach(&pipe.destination) {
                pipe.retransmit_after(RETRANSMISSION_TIMEOUT);
                continue;
            }
            let bytes =
                pipe.get_sendable_bytes().min(self.machine.profile.network.max_packet_bytes);
            pipe.sent_bytes.update(|sent_bytes| sent_bytes + bytes);
            pipe.writable.notify();
            let sent_at = self.process_packet(&self.outbound, bytes).await;
            let arrival_time = sent_at + self.get_delay(&pipe.destination);
            pipe.last_arrival_time.update(|time| time.max(arrival_time));
            pipe.is_sending.set(false);
            pipe.start_sending();
            call_at(pipe.last_arrival_time.get(), move || {
                pipe.arrived_packets.borrow_mut().push_back(bytes);
                pipe.start_receiving();
            });
        }
    }

    async fn receive_packets(self: Rc<Self>) {
        loop {
            let pipe = self.inbound.pipes.receive_item().await;
            let bytes = pipe.arrived_packets.borrow_mut().pop_front().expect("a packet is queued");
            self.process_packet(&self.inbound, bytes).await;
            pipe.delivered_bytes.update(|delivered_bytes| delivered_bytes + bytes);
            if pipe.has_message() {
                pipe.readable.notify();
            }
            pipe.is_receiving.set(false);
            pipe.start_receiving();
            pipe.start_sending();
        }
    }
}

/// One direction of a connection. It carries only the lengths of the messages.
pub(super) struct Pipe {
    pub source: Rc<Interface>,
    destination: Rc<Interface>,
    /// The offset after each message that is written and not read.
    message_ends: RefCell<VecDeque<u64>>,
    written_bytes: Cell<u64>,
    sent_bytes: Cell<u64>,
    delivered_bytes: Cell<u64>,
    arrived_packets: RefCell<VecDeque<u64>>,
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
            message_ends: RefCell::default(),
            written_bytes: Cell::new(0),
            sent_bytes: Cell::new(0),
            delivered_bytes: Cell::new(0),
            arrived_packets: RefCell::default(),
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

    fn start_sending(self: &Rc<Self>) {
        if self.get_sendable_bytes() > 0 && !self.is_sending.replace(true) {
            self.source.outbound.pipes.push_item(self.clone());
        }
    }

    fn start_receiving(self: &Rc<Self>) {
        if !self.arrived_packets.borrow().is_empty() && !self.is_receiving.replace(true) {
            self.destination.inbound.pipes.push_item(self.clone());
        }
    }

    fn retransmit_after(self: Rc<Self>, timeout: Duration) {
        call_at(read_time() + timeout, move || match self.source.can_reach(&self.destination) {
            true => self.source.outbound.pipes.push_item(self.clone()),
            false => self.retransmit_after(2 * timeout),
        });
    }
}
