//! Reads the ledger and the evidence from running nodes and from data directories.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use nuvale_api::files::{ClusterDirectory, read_key_file};
use nuvale_client::{Client, ClientOptions, Cluster};
use nuvale_execution::LogRecord;
use nuvale_storage::{LogItem, LogOffset, LogReader, read_stored_evidence, read_unlogged_blocks};
use nuvale_types::{Committee, Evidence, Height, NodeId, Position, VerifiedCertificate};
use rand::seq::SliceRandom;
use rayon::prelude::*;
use tokio::runtime::Runtime;

use super::download::{Download, SourceError};
use super::{ClusterState, LedgerScan, LedgerSummary, Observations};
use crate::BenchError;

/// The limit for one request to one node.
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
/// The limit for one page of blocks. A timeout restarts the whole replay at another node.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Where the checker finds the nodes' state.
pub struct Sources<'check> {
    pub directory: &'check ClusterDirectory,
    pub state_directory: Option<&'check Path>,
    pub genesis: &'check Committee,
    pub observations: &'check Observations,
    /// Receives a line for each source that is used or is unusable.
    pub show_progress: &'check (dyn Fn(&str) + Sync),
}

struct RunningNode {
    node_id: NodeId,
    /// Pinned to the node, and with its own checkpoints, so that a fork cannot make it fail.
    page_client: Client,
    certificate: VerifiedCertificate,
    evidence: Vec<Evidence>,
}

impl Sources<'_> {
    /// Replays the ledgers of running nodes, longest first, and then all data directories, until
    /// everything that the clients were shown is found.
    pub fn collect_cluster_state(&self) -> Result<ClusterState, BenchError> {
        let runtime = Runtime::new().map_err(BenchError::Thread)?;
        let cluster = Cluster::open(self.directory.get_cluster_file())?;
        let running_nodes = runtime.block_on(self.find_running_nodes(&cluster))?;
        let mut node_certificates: Vec<_> =
            running_nodes.iter().map(|node| node.certificate.clone()).collect();
        let mut ledger = None;
        for node in &running_nodes {
            if self.is_sufficient(ledger.as_ref()) {
                break;
            }
            let result = self.scan_running_node(&runtime, node);
            let copy = self.report_scan(&format!("node {}", node.node_id), result);
            ledger = ledger.into_iter().chain(copy).reduce(LedgerSummary::combine);
        }
        let data_directories = self.list_data_directories(&cluster.get_committee());
        if !self.is_sufficient(ledger.as_ref()) {
            let scan = |path: &PathBuf| {
                self.report_scan(&path.display().to_string(), self.scan_data_directory(path))
            };
            let copies: Vec<_> = data_directories.par_iter().filter_map(scan).collect();
            node_certificates
                .extend(copies.iter().filter_map(|copy| copy.state.certificate().cloned()));
            ledger = ledger.into_iter().chain(copies).reduce(LedgerSummary::combine);
        }

        let mut evidence: Vec<_> =
            running_nodes.into_iter().flat_map(|node| node.evidence).collect();
        evidence.extend(data_directories.iter().flat_map(|path| self.read_evidence(path)));
        let problem = "no node serves the ledger and no data directory holds it: start a node or pass --state-dir";
        let ledger = ledger.ok_or_else(|| BenchError::Unavailable(problem.into()))?;
        Ok(ClusterState { ledger, node_certificates, evidence })
    }

    fn is_sufficient(&self, ledger: Option<&LedgerSummary>) -> bool {
        ledger.is_some_and(|ledger| {
            ledger.get_size() >= self.observations.compute_required_size()
                && ledger.iter_lost_appends(self.observations).next().is_none()
        })
    }

    /// The nodes that serve reads, longest ledger first.
    async fn find_running_nodes(&self, cluster: &Cluster) -> Result<Vec<RunningNode>, BenchError> {
        let key = read_key_file(self.directory.get_auditor_key_file())?;
        let build_client = |pinned_node, timeout| {
            let options = ClientOptions { pinned_node, timeout, ..ClientOptions::default() };
            Client::new(cluster.clone(), key.clone(), options)
        };
        let query_node = async |node_id| {
            let client = build_client(Some(node_id), NODE_TIMEOUT);
            let certificate = client.read(Position(0), 0, 0).await.ok()?.certificate;
            let verified = client.get_evidence().await.into_iter().flatten();
            let evidence = verified.map(|evidence| Evidence::clone(&evidence)).collect();
            let page_client = build_client(Some(node_id), PAGE_TIMEOUT);
            Some(RunningNode { node_id, page_client, certificate, evidence })
        };
        let reports = build_client(None, NODE_TIMEOUT).get_status().await;
        let queries = reports
            .iter()
            .filter(|report| report.status.is_ok())
            .map(|report| query_node(report.node_id));
        let mut nodes: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
        // Concurrent checks would otherwise share the link of the first node.
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|node| std::cmp::Reverse(node.certificate.checkpoint().size));
        Ok(nodes)
    }

    fn scan_running_node(
        &self,
        runtime: &Runtime,
        node: &RunningNode,
    ) -> Result<LedgerSummary, SourceError> {
        let mut scan = LedgerScan::new(self.observations, self.genesis.clone());
        let is_complete = |scan: &LedgerScan| {
            scan.state().tip().checkpoint.size >= node.certificate.checkpoint().size
        };
        while !is_complete(&scan) {
            let epoch = scan.state().committee().epoch();
            let mut pages = Download::start(runtime, node.page_client.clone(), epoch, Height(1));
            while !is_complete(&scan) && scan.state().committee().epoch() == epoch {
                let Some(records) = pages.next() else {
                    let height = scan.state().tip().height;
                    return Err(format!("it serves no commit above height {height}").into());
                };
                records?.into_iter().try_for_each(|record| scan.push_record(record))?;
            }
        }
        Ok(scan.finish())
    }

    fn list_data_directories(&self, newest: &Committee) -> Vec<PathBuf> {
        let nodes =
            [self.genesis, newest].map(|committee| committee.configuration().iter_all_nodes());
        let node_ids: BTreeSet<_> = nodes.into_iter().flatten().map(|node| node.id).collect();
        let get_path = |node_id| self.directory.get_data_directory(node_id, self.state_directory);
        // A copy of the cluster directory has the empty data directories of nodes that run elsewhere.
        let has_files =
            |path: &PathBuf| path.read_dir().is_ok_and(|mut files| files.next().is_some());
        node_ids.into_iter().flat_map(get_path).filter(has_files).collect()
    }

    /// A damaged log counts up to the damage: other nodes may hold the rest.
    fn scan_data_directory(&self, path: &Path) -> Result<LedgerSummary, SourceError> {
        let logs = LogReader::open_all(path)?;
        let log = &logs[0];
        if log.ledger_id() != self.genesis.ledger_id() {
            return Err(format!("it holds ledger {}", log.ledger_id()).into());
        }
        let mut scan = LedgerScan::new(self.observations, self.genesis.clone());
        let mut items = logs.iter().flat_map(|log| log.scan(LogOffset::START));
        let result = items.try_for_each(|item| -> Result<(), SourceError> {
            match item? {
                LogItem::Record(raw) => {
                    Ok(raw.decode()?.map_or(Ok(()), |record| scan.push_record(record))?)
                }
                LogItem::Damage(damage) => Err(damage.to_string().into()),
                LogItem::TornTail(_) => Ok(()),
            }
        });
        let result = result.and_then(|()| {
            let mut blocks = read_unlogged_blocks(path, scan.get_replay())
                .ok_or("it has log.dirty, and no readable counter")?
                .into_iter();
            Ok(blocks.try_for_each(|block| scan.push_record(LogRecord::Block(block)))?)
        });
        if let Err(error) = result {
            (self.show_progress)(&format!("{}: the replay ends early: {error}", path.display()));
        }
        Ok(scan.finish())
    }

    fn read_evidence(&self, data_directory: &Path) -> Vec<Evidence> {
        read_stored_evidence(data_directory).unwrap_or_else(|error| {
            (self.show_progress)(&format!("ignoring the evidence of one node: {error}"));
            Vec::new()
        })
    }

    fn report_scan(
        &self,
        source: &str,
        result: Result<LedgerSummary, SourceError>,
    ) -> Option<LedgerSummary> {
        (self.show_progress)(&match &result {
            Ok(ledger) => format!("{source}: replayed a ledger of size {}", ledger.get_size()),
            Err(error) => format!("{source}: cannot read the ledger: {error}"),
        });
        result.ok()
    }
}
