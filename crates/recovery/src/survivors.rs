//! The authenticated reports of a plan, and which of them count toward the proof of its tail (C6).

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::Recovered;
use nuvale_types::{
    Block, Committee, Epoch, EpochChain, EpochProof, Header, Height, NodeId, VerifiedCertificate,
};

use crate::{
    Named, RebuildError, RebuiltChain, Refusal, ReportKind, SurvivorReport, UnprovedTail,
    get_min_survivor_count,
};

pub(crate) struct Survivors<'input> {
    /// Of the newest epoch that a log has reached.
    pub committee: Arc<Committee>,
    /// Also has the nodes without a vote: standby nodes, and those that the last change has removed (C9).
    pub reports: BTreeMap<NodeId, &'input Named<SurvivorReport>>,
    pub receipts: &'input [Named<VerifiedCertificate>],
}

/// Adds the epochs that `reports` prove to `epochs`.
pub fn extend_epochs(
    epochs: &mut EpochChain,
    reports: &[Named<SurvivorReport>],
) -> Result<(), Refusal> {
    reports.iter().try_for_each(|Named { name, value }| {
        let result = iter_proofs(value).try_for_each(|proof| epochs.extend(proof.clone()));
        result.map_err(|source| Refusal::InvalidEpochProof { name: name.clone(), source })
    })
}

fn iter_proofs(report: &SurvivorReport) -> impl Iterator<Item = &Arc<EpochProof>> {
    report.recovered.state.epochs().proofs().iter().chain(&report.later_proofs)
}

impl<'input> Survivors<'input> {
    /// Checks each signer, so that a report cannot speak for another node.
    pub fn new(
        reports: &'input [Named<SurvivorReport>],
        receipts: &'input [Named<VerifiedCertificate>],
    ) -> Result<Self, Refusal> {
        let chains = reports.iter().map(|report| report.value.recovered.state.epochs());
        let epochs = chains.max_by_key(|it| it.current().epoch()).expect("there is a report");
        let (committee, epoch) = (epochs.current().clone(), epochs.current().epoch());
        let previous = epoch.0.checked_sub(1).map(Epoch);
        let previous = previous.filter(|previous| epochs.find_recovery_proof(*previous).is_none());
        let previous = previous.and_then(|previous| epochs.get_committee(previous).ok());
        let mut by_node = BTreeMap::new();
        for report in reports {
            let (name, node_id) = (report.name.clone(), report.value.node_id);
            let node = committee.find_node(node_id).or_else(|| previous?.find_node(node_id));
            if node.is_none_or(|node| node.host_key != report.value.host_key) {
                return Err(Refusal::WrongSigner { name, node_id, epoch });
            }
            if let Some(other) = by_node.insert(node_id, report) {
                return Err(Refusal::DuplicateReport {
                    node_id,
                    names: [other.name.clone(), name],
                });
            }
            if let Some(epoch) = find_unknown_recovery(&report.value, epochs) {
                return Err(Refusal::StaleReport { name, node_id, epoch });
            }
        }
        Ok(Self { committee, reports: by_node, receipts })
    }

    pub fn list_kinds(&self) -> BTreeMap<NodeId, ReportKind> {
        self.reports.iter().map(|(node_id, report)| (*node_id, report.value.kind)).collect()
    }

    fn iter_logs(&self) -> impl Iterator<Item = (NodeId, &Recovered)> {
        self.reports.iter().map(|(node_id, report)| (*node_id, &report.value.recovered))
    }

    /// The chain of the voters' logs, or of the other logs if no voter has a report.
    pub fn rebuild_chain(&self) -> Result<RebuiltChain, Refusal> {
        let is_voter = |node_id| self.committee.get_voter(node_id).is_ok();
        let has_voter = self.reports.keys().copied().any(is_voter);
        let (sources, others): (Vec<_>, Vec<_>) =
            self.iter_logs().partition(|(node_id, _)| is_voter(*node_id) == has_voter);
        let certificates = others.iter().filter_map(|(_, log)| log.state.certificate());
        let certificates = certificates.chain(self.receipts.iter().map(|receipt| &receipt.value));
        let logs = sources.into_iter().map(|(node_id, log)| (node_id, log.clone())).collect();
        let locks = Vec::from_iter(self.reports.values().filter_map(|it| it.value.lock.clone()));
        let mut chain =
            RebuiltChain::from_logs(&logs, &locks, &Vec::from_iter(certificates.cloned()))
                .map_err(|source| self.name_report(source))?;
        others.iter().for_each(|(node_id, log)| chain.add_standby_node(*node_id, &log.state));
        Ok(chain)
    }

    fn name_report(&self, source: RebuildError) -> Refusal {
        let Some(node_id) = source.find_faulty_survivor() else { return Refusal::Rebuild(source) };
        let name = self.reports[&node_id].name.clone();
        match source {
            RebuildError::UnconfirmedSnapshot { .. } => {
                Refusal::UnconfirmedSnapshot { name, node_id, source }
            }
            _ => Refusal::FalseReport { name, node_id, source },
        }
    }

    /// A certificate proves a commit, whether or not its report counts. Its node has the blocks, so no
    /// option permits their loss.
    pub fn check_reported_certificates(&self, chain: &RebuiltChain) -> Result<(), Refusal> {
        for (node_id, log) in self.iter_logs() {
            if let Some(voided) =
                log.state.certificate().filter(|it| chain.is_certificate_voided(it))
            {
                return Err(Refusal::VoidedReport {
                    name: self.reports[&node_id].name.clone(),
                    node_id,
                    epoch: voided.header.epoch,
                    height: voided.committed_block().height,
                    size: voided.checkpoint().size,
                });
            }
        }
        Ok(())
    }

    pub fn list_voided_receipts(&self, chain: &RebuiltChain) -> Vec<UnprovedTail> {
        let voided = self.receipts.iter().filter(|it| chain.is_certificate_voided(&it.value));
        let describe =
            |Named { name, value }: &Named<VerifiedCertificate>| UnprovedTail::VoidedReceipt {
                name: name.clone(),
                epoch: value.header.epoch,
                height: value.committed_block().height,
                size: value.checkpoint().size,
            };
        voided.map(describe).collect()
    }

    /// C6: every certificate of the epoch of `committee` has a signer among `n - quorum + 1` of its voters.
    /// Returns how many more complete logs there are, each of which lets one be false.
    pub fn count_spare_logs(&self, committee: &Committee) -> Result<usize, UnprovedTail> {
        let (mut actual, mut unproved_ids, mut outdated_ids) = (0usize, Vec::new(), Vec::new());
        for (node_id, log) in self.iter_logs().filter(|(id, _)| committee.get_voter(*id).is_ok()) {
            if self.lacks_certified_vote(node_id, log, committee) {
                outdated_ids.push(node_id.0);
            } else if self.reports[&node_id].value.kind == ReportKind::Unproved {
                unproved_ids.push(node_id.0);
            } else {
                actual += 1;
            }
        }
        let (epoch, required) = (committee.epoch(), get_min_survivor_count(committee));
        let shortage =
            UnprovedTail::TooFewSurvivors { epoch, actual, required, unproved_ids, outdated_ids };
        actual.checked_sub(required).ok_or(shortage)
    }

    /// S3: a node logs a block before it votes, so its vote in any certificate or justification shows an
    /// earlier copy of its log, even if its counter is of the same time.
    fn lacks_certified_vote(
        &self,
        node_id: NodeId,
        log: &Recovered,
        committee: &Committee,
    ) -> bool {
        // C6 has its own rule for a log that has no certificate since its snapshot.
        if log.state.certificate().is_none() && log.state.tip().height > Height(0) {
            return false;
        }
        let epoch = committee.epoch();
        let slots = iter_blocks(log).map(|block| (block.header.epoch, block.header.height));
        let log_end = slots.fold(log.state.get_epoch_and_height(), Ord::max);
        let headers = iter_blocks(log).map(|block| &block.header);
        let last_view = headers.filter(|it| it.epoch == epoch).map(|it| it.view).max();
        let is_unlogged = |header: &Header, height| {
            header.epoch == epoch && !header.is_recovery() && (epoch, height) > log_end
        };
        let is_certified = |certificate: &VerifiedCertificate| {
            // A later view may have discarded the voted block, but none that its certificate commits.
            let height = match last_view > Some(certificate.header.view) {
                true => certificate.committed_block().height,
                false => certificate.header.height,
            };
            is_unlogged(&certificate.header, height) && certificate.has_vote_of(node_id)
        };
        // A view start, like a vote, needs `prepared` in the log (V5).
        let is_justified = |Block { header, justification, .. }: &Block| {
            last_view <= Some(header.view)
                && is_unlogged(header, header.prepared.height)
                && justification.as_ref().is_some_and(|justification| {
                    justification.signatures().iter().any(|signed| signed.node_id == node_id)
                        && justification.verify(header, committee).is_ok()
                })
        };
        self.receipts.iter().any(|receipt| is_certified(&receipt.value))
            || self.iter_logs().any(|(_, other)| {
                other.state.certificate().is_some_and(is_certified)
                    || iter_blocks(other).any(is_justified)
            })
    }
}

fn iter_blocks(log: &Recovered) -> impl Iterator<Item = &Block> {
    let blocks = log.uncommitted_blocks.iter().map(|it| &it.block).chain(&log.recent_blocks);
    blocks.map(Arc::as_ref)
}

/// A report that lacks a recovery of `epochs` may be an input of that recovery, after which its node has
/// voted again.
fn find_unknown_recovery(report: &SurvivorReport, epochs: &EpochChain) -> Option<Epoch> {
    let last_ended = iter_proofs(report).map(|proof| proof.certificate.header.epoch).max();
    let mut headers = epochs.proofs().iter().map(|proof| &proof.certificate.header);
    Some(headers.find(|header| header.is_recovery() && Some(header.epoch) > last_ended)?.epoch)
}
