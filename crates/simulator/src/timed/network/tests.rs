use std::rc::Rc;

use super::{Interface, Socket};
use crate::timed::machine::Machine;
use crate::timed::machine::tests::{build_constant, build_profile, measure_duration_ms};
use crate::timed::profile::Tunnel;

/// Sends a message on each of 20 connections through tunnels whose transfers take 1 ms. Returns the
/// whole milliseconds until the last one can be read.
fn send_through_tunnel(destination_count: usize) -> f64 {
    let mut profile = build_profile(4);
    profile.network.tunnel = Some(Tunnel { transfer_ns: 1e6, interrupt_ratio: 0.0 });
    // Packets that arrive together are all queued before the thread runs.
    profile.cpu.wakeup_ms = build_constant(0.001);
    let profile = Rc::new(profile);
    let start_interface = move |_| Interface::start(Rc::new(Machine::new(profile.clone())), 0);
    let send_messages = async move {
        let interfaces = Vec::from_iter((0..=destination_count).map(start_interface));
        let connect = |destination| Socket::<(), ()>::create_pair(&interfaces[0], destination);
        let pairs = Vec::from_iter(interfaces[1..].iter().cycle().take(20).map(connect));
        pairs.iter().for_each(|(sender, _)| sender.push_message((), 100));
        for (_, receiver) in &pairs {
            receiver.wait_for_input().await;
        }
    };
    measure_duration_ms(send_messages).floor()
}

#[test]
fn packets_for_one_machine_share_a_transfer() {
    assert_eq!(send_through_tunnel(1), 1.0 + 1.0 + 1.0);
}

#[test]
fn a_broadcast_takes_one_transfer_after_another() {
    assert_eq!(send_through_tunnel(20), 20.0 + 1.0 + 1.0);
}
