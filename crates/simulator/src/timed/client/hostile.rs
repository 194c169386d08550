//! Members that send submissions which can never be appended.

use std::cell::RefMut;
use std::rc::Rc;
use std::time::Duration;

use nuvale_bench::hostile_submissions::build_hostile_submissions;
use nuvale_bench::statistics::HostileFigures;
use nuvale_bench::workload::HostileMember;
use nuvale_types::fixtures::derive_member_key;
use nuvale_types::{MemberId, StreamId, StreamKey, Submission};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

use super::session::{ClientProcess, Connection, Session};
use crate::timed::executor::{draw_random, sleep_for, spawn_task};
use crate::timed::machine::Threads;
use crate::timed::protocol::{Caller, ClientRequest, MESSAGE_OVERHEAD_BYTES, NodeResponse};

const RECONNECT_DELAY: Duration = Duration::from_millis(100);

struct HostileLoad {
    settings: HostileMember,
    member_id: MemberId,
    session: Rc<Session>,
    /// In the report's `hostile_members`.
    figures_index: usize,
}

/// Building the submissions costs no CPU time, so it does not delay the honest clients of `process`.
pub fn start_hostile_member(
    process: &Rc<ClientProcess>,
    member_id: MemberId,
    settings: HostileMember,
) {
    let thread = Rc::new(Threads::new(&process.interface.machine, "hostile", 1));
    let session = Session::new(process, &thread, Caller::Member(member_id));
    let figures = &mut process.recorder.measurements.borrow_mut().observed.hostile_members;
    let load = Rc::new(HostileLoad { settings, member_id, session, figures_index: figures.len() });
    figures.push(HostileFigures::new(member_id, settings.behavior));
    for connection_index in 0..settings.connection_count {
        spawn_task(load.clone().maintain_connection(connection_index)).detach();
    }
}

impl HostileLoad {
    fn get_figures(&self) -> RefMut<'_, HostileFigures> {
        let measurements = self.session.process.recorder.measurements.borrow_mut();
        RefMut::map(measurements, |all| &mut all.observed.hostile_members[self.figures_index])
    }

    /// Connection `index` goes to the node at `index`, cyclically.
    async fn maintain_connection(self: Rc<Self>, index: u32) {
        let hosts = &self.session.process.cluster.hosts;
        let node_id = hosts[index as usize % hosts.len()].node_id;
        sleep_for(Duration::from_secs_f64(self.settings.start_s)).await;
        loop {
            if let Some(connection) = self.session.connect(node_id).await {
                self.get_figures().connection_count += 1;
                tokio::select! {
                    biased;
                    () = self.count_refusals(&connection) => {}
                    () = self.send_submissions(&connection, StreamId(index + 1)) => {}
                }
            }
            sleep_for(RECONNECT_DELAY).await;
        }
    }

    async fn send_submissions(&self, connection: &Connection, stream_id: StreamId) {
        let Self { member_id, settings: HostileMember { behavior, interval_ms, .. }, .. } = *self;
        let ledger_id = self.session.process.cluster.committee.ledger_id();
        let (stream, key) = (StreamKey { member_id, stream_id }, derive_member_key(member_id));
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(draw_random());
        let start = ClientRequest::StartAppend { known_size: 0 };
        connection.push_message(start, MESSAGE_OVERHEAD_BYTES);
        loop {
            for encoded in build_hostile_submissions(behavior, ledger_id, stream, &key, random) {
                let bytes = MESSAGE_OVERHEAD_BYTES + encoded.len();
                let submission = Submission::decode(encoded).expect("it is well-formed");
                connection.push_message(ClientRequest::Submit(submission.into()), bytes);
            }
            connection.wait_for_space().await;
            sleep_for(Duration::from_millis(interval_ms)).await;
        }
    }

    /// Returns when the node closes the connection.
    async fn count_refusals(&self, connection: &Connection) {
        while let Some((response, _)) = connection.read_message(&self.session.thread).await {
            if let NodeResponse::Answers { answers, .. } = response {
                self.get_figures().refused_count += answers.refusals.len() as u64;
            }
        }
    }
}
