//! Members that misuse the API beside the honest load. They bypass the SDK, which would refuse to.

mod submissions;
mod transport;

use std::cell::RefCell;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use nuvale_api::files::read_key_file;
use nuvale_api::tls;
use nuvale_types::{LedgerId, MemberId, NodeIdentity, SigningKey};
use tokio::net::TcpStream;
use tokio::time::{Interval, MissedTickBehavior, sleep, sleep_until};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::clock::Clock;
use super::worker::RunContext;
use crate::BenchError;
use crate::schedule::convert_to_ns;
use crate::statistics::HostileFigures;
use crate::workload::{HostileBehavior, HostileMember};

const RECONNECT_DELAY: Duration = Duration::from_millis(100);

/// One hostile member of the workload.
pub struct HostileLoad {
    settings: HostileMember,
    ledger_id: LedgerId,
    member_id: MemberId,
    key: SigningKey,
    nodes: Vec<NodeIdentity>,
    figures: RefCell<HostileFigures>,
}

impl HostileLoad {
    /// The hostile members follow the honest ones in `cluster.toml`.
    pub fn prepare_all(context: &RunContext<'_>) -> Result<Vec<Self>, BenchError> {
        let (workload, committee) = (context.workload, context.cluster.get_committee());
        let members =
            &committee.configuration().members.as_shared()[workload.member_count as usize..];
        let prepare = |(settings, member_id): (&HostileMember, MemberId)| {
            Ok(Self {
                settings: *settings,
                ledger_id: committee.ledger_id(),
                member_id,
                key: read_key_file(context.options.directory.get_member_key_file(member_id))?,
                nodes: committee.configuration().nodes.clone(),
                figures: RefCell::new(HostileFigures::new(member_id, settings.behavior)),
            })
        };
        let member_ids = members.iter().map(|member| member.id);
        workload.hostile_members.iter().zip(member_ids).map(prepare).collect()
    }

    pub fn into_figures(self) -> HostileFigures {
        self.figures.into_inner()
    }

    /// Never returns.
    pub async fn run(&self, clock: Clock) {
        sleep_until(clock.get_instant(convert_to_ns(self.settings.start_s)).into()).await;
        let keep_connected = async |index| {
            loop {
                // The error is the node's answer, which the count of connections shows.
                self.run_connection(index).await.ok();
                sleep(RECONNECT_DELAY).await;
            }
        };
        join_all((0..self.settings.connection_count).map(keep_connected)).await;
    }

    /// Connection `index` goes to the node at `index`, cyclically. Returns when it is closed.
    async fn run_connection(&self, index: u32) -> io::Result<()> {
        use HostileBehavior::*;
        let node = &self.nodes[index as usize % self.nodes.len()];
        let uses_grpc = index.is_multiple_of(2);
        match self.settings.behavior {
            InvalidThenValid | SequenceGaps => self.send_bad_submissions(node, index).await,
            PartialRequests | UnreadResponses | LongPolls if uses_grpc => {
                self.hold_grpc_calls(node).await
            }
            PartialRequests => self.send_partial_frame(node).await,
            LongPolls => self.hold_framed_reads(node).await,
            UnreadResponses => self.ignore_framed_responses(node).await,
        }
    }

    async fn connect(
        &self,
        node: &NodeIdentity,
        protocol: &[u8],
    ) -> io::Result<TlsStream<TcpStream>> {
        let socket = TcpStream::connect(&node.client_address).await?;
        socket.set_nodelay(true)?;
        let config = tls::build_client_config(&self.key, node.host_key, &[protocol]);
        let stream = TlsConnector::from(config).connect(tls::get_server_name(), socket).await?;
        self.figures.borrow_mut().connection_count += 1;
        Ok(stream)
    }

    fn create_interval(&self) -> Interval {
        let mut interval = tokio::time::interval(Duration::from_millis(self.settings.interval_ms));
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        interval
    }
}
