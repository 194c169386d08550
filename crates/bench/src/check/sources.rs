//! Reads the ledger and the evidence from running nodes and from data directories.

use std::collections::BTreeSet;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use nuvale_api::files::{ClusterDirectory, read_key_file};
use nuvale_client::{Client, ClientOptions, Cluster};
use nuvale_execution::LogRecord;
use nuvale_storage::{
    LogItem, LogOffset, LogReader, StoredBlock, read_stored_evidence, read_unlogged_blocks,
};
use nuvale_types::{Committee, Evidence, Height, NodeId, Position, VerifiedCertificate};
use rayon::prelude::*;

use super::{ClusterState, LedgerScan, LedgerSummary, Observations};
use crate::BenchError;

/// The limit for one request to one node.
const NODE_TIMEOUT: Duration = Duration::from_secs(3);

type SourceError = Box<dyn Error + Send + Sync>;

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
    client: Client,
    certificate: VerifiedCertificate,
    evidence: Vec<Evidence>,
}

impl Sources<'_> {
    /// Replays the ledgers of running nodes, longest first, and then all data directories, until
    /// everything that the clients were shown is found.
    pub fn collect_cluster_state(&self) -> Result<ClusterState, BenchError> {
        let runtime = tokio::runtime::Runtime::new().map_err(BenchError::Thread)?;
        let cluster = Cluster::open(self.directory.get_cluster_file())?;
        let running_nodes = runtime.block_on(self.find_running_nodes(&cluster))?;
        let mut node_certificates: Vec<_> =
            running_nodes.iter().map(|node| node.certificate.clone()).collect();
        let mut ledger = None;
        for node in &running_nodes {
            if self.is_sufficient(ledger.as_ref()) {
                break;
            }
            let result = runtime.block_on(self.scan_running_node(node));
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
        let build_client = |pinned_node| {
            let options =
                ClientOptions { pinned_node, timeout: NODE_TIMEOUT, ..ClientOptions::default() };
            Client::new(cluster.clone(), key.clone(), options)
        };
        let query_node = async |node_id| {
            let client = build_client(Some(node_id));
            let certificate = client.read(Position(0), 0, 0).await.ok()?.certificate;
            let verified = client.get_evidence().await.into_iter().flatten();
            let evidence = verified.map(|evidence| Evidence::clone(&evidence)).collect();
            Some(RunningNode { node_id, client, certificate, evidence })
        };
        let reports = build_client(None).get_status().await;
        let queries = reports
            .iter()
            .filter(|report| report.status.is_ok())
            .map(|report| query_node(report.node_id));
        let mut nodes: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
        nodes.sort_by_key(|node| std::cmp::Reverse(node.certificate.checkpoint().size));
        Ok(nodes)
    }

    async fn scan_running_node(&self, node: &RunningNode) -> Result<LedgerSummary, SourceError> {
        let mut scan = LedgerScan::new(self.observations, self.genesis.clone());
        let (mut epoch, mut height) = (self.genesis.epoch(), Height(1));
        while scan.state().tip().checkpoint.size < node.certificate.checkpoint().size {
            let page = node.client.read_blocks(epoch, height, 0).await?;
            let block_count = page.blocks.len() as u64;
            for (block, batches) in page.blocks {
                let full_block = StoredBlock { block, batches }.hash_batches()?;
                scan.push_record(LogRecord::Block(Arc::new(full_block)))?;
            }
            if let Some(certificate) = page.certificate {
                scan.push_record(LogRecord::Certificate(certificate.as_shared().clone()))?;
            }
            if scan.state().committee().epoch() > epoch {
                (epoch, height) = (epoch.next(), Height(1));
            } else if block_count > 0 {
                height.0 += block_count;
            } else {
                return Err(format!("it serves no block at height {height}").into());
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
