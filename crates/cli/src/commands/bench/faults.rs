//! Runs a fault schedule against the processes of a local cluster.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use futures::future::try_join_all;
use nuvale_api::files::ClusterDirectory;
use nuvale_bench::faults::{FaultAction, FaultEvent, FaultQueue, FaultSchedule};
use nuvale_bench::statistics::FaultMark;
use nuvale_client::{Client, ClientOptions, Cluster, find_newest_status};
use nuvale_testkit::faults::BehaviorSet;
use nuvale_testkit::local_cluster::{ControlClient, LinkShape, NodeAction};
use nuvale_types::{Committee, NodeId};

use crate::output::print_progress;

/// The most that a paused node delays a step that selects the leader.
const STATUS_TIMEOUT: Duration = Duration::from_millis(250);

pub struct FaultRunner {
    queue: FaultQueue,
    /// Absent if no step needs it, so that behaviors also work on a remote cluster.
    control: Option<ControlClient>,
    operator_client: Client,
    status_client: Client,
    /// The last leader that a node has reported.
    leader_id: NodeId,
}

fn find_node_action(action: &FaultAction) -> Option<NodeAction> {
    match action {
        FaultAction::Kill {} => Some(NodeAction::Kill),
        FaultAction::Restart {} => Some(NodeAction::Restart),
        FaultAction::Pause {} => Some(NodeAction::Pause),
        FaultAction::Resume {} => Some(NodeAction::Resume),
        FaultAction::Partition {} => Some(NodeAction::Partition),
        FaultAction::Heal {} => Some(NodeAction::Heal),
        FaultAction::Slow(slowdown) => (slowdown.cpu_factor == 1.0 && slowdown.disk_factor == 1.0)
            .then(|| {
                NodeAction::ShapeLink(LinkShape {
                    delay: Duration::from_secs_f64(slowdown.delay_ms / 1e3),
                    bytes_per_second: slowdown.get_link_bytes_per_second(),
                })
            }),
        FaultAction::Behavior { .. } | FaultAction::PowerLoss {} => None,
    }
}

fn check_action(action: &FaultAction, committee: &Committee) -> anyhow::Result<()> {
    match action {
        FaultAction::Behavior { behavior } => {
            behavior.parse::<BehaviorSet>().map_err(|message| anyhow!(message))?;
            ensure!(
                committee.configuration().test_ledger,
                "behaviors need a test ledger; create one with `nuvale dev --test-ledger`"
            );
        }
        _ if find_node_action(action).is_some() => {}
        _ => bail!("action \"{action}\" runs only in the timed simulation"),
    }
    Ok(())
}

impl FaultRunner {
    /// Fails unless every step of the schedule at `path` can run within `duration_s`.
    pub async fn prepare(
        path: &Path,
        directory: &ClusterDirectory,
        duration_s: f64,
    ) -> anyhow::Result<Self> {
        let schedule = FaultSchedule::load(path)?;
        let cluster = Cluster::open(directory.get_cluster_file())?;
        let committee = cluster.get_committee();
        let describe = || format!("cannot run the fault schedule {}", path.display());
        for (index, step) in schedule.steps.iter().enumerate() {
            let result = check_action(&step.action, &committee);
            result.with_context(|| format!("steps[{index}]")).with_context(describe)?;
        }
        let nodes = &committee.configuration().nodes;
        let node_ids = nodes.iter().map(|node| node.id).collect();
        let queue = FaultQueue::new(&schedule, node_ids, duration_s).with_context(describe)?;
        let actions =
            Vec::from_iter(schedule.steps.iter().filter_map(|step| find_node_action(&step.action)));
        let mut control = None;
        if !actions.is_empty() {
            let client =
                control.insert(ControlClient::connect(directory).await.with_context(describe)?);
            if actions.into_iter().any(NodeAction::needs_link_proxy) {
                client.apply_action(NodeAction::Heal, &[]).await.with_context(describe)?;
            }
        }
        let key = directory.read_operator_key(&committee)?;
        let status_options = ClientOptions { timeout: STATUS_TIMEOUT, ..Default::default() };
        let mut runner = Self {
            queue,
            control,
            status_client: Client::new(cluster.clone(), key.clone(), status_options),
            operator_client: Client::new(cluster, key, ClientOptions::default()),
            leader_id: nodes[0].id,
        };
        // Opens the connections before the load starts.
        runner.update_leader().await;
        Ok(runner)
    }

    /// Runs the steps at their times after `start`, until one fails, and adds them to `marks`.
    pub async fn run_steps(
        &mut self,
        start: Instant,
        marks: &mut Vec<FaultMark>,
    ) -> anyhow::Result<()> {
        while let Some(due_time) = self.queue.get_wake_time() {
            tokio::time::sleep_until((start + due_time).into()).await;
            if self.queue.needs_leader() {
                self.update_leader().await;
            }
            let event = self.queue.poll_event(due_time, self.leader_id).expect("the step is due");
            let mark = FaultMark::new(start.elapsed(), &event);
            self.apply_event(&event).await.with_context(|| format!("cannot apply {mark}"))?;
            print_progress(&mark);
            marks.push(mark);
        }
        Ok(())
    }

    async fn update_leader(&mut self) {
        let reports = self.status_client.get_status().await;
        if let Some(status) = find_newest_status(&reports) {
            self.leader_id = status.leader_id;
        }
    }

    async fn apply_event(&mut self, event: &FaultEvent) -> anyhow::Result<()> {
        if let FaultAction::Behavior { behavior } = &event.action {
            let set_fault = |node_id: &NodeId| self.operator_client.set_fault(*node_id, behavior);
            try_join_all(event.node_ids.iter().map(set_fault)).await?;
            return Ok(());
        }
        let action = find_node_action(&event.action).expect("prepare checked each action");
        let control = self.control.as_mut().expect("prepare connected for this step");
        control.apply_action(action, &event.node_ids).await
    }
}
