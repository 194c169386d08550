//! Steps through all copies together, one committed block at a time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;

use nuvale_client::TimeRange;
use nuvale_execution::{CommittedState, ExecutedBlock, LogRecord, LostRange, Replay};
use nuvale_storage::LogOffset;
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{Committee, Epoch, EpochChain, Height, VerifiedCertificate};

use crate::block_times::BlockTimeChecker;
use crate::chunk::CommittedBlock;
use crate::copy::{Interruption, LedgerCopy};
use crate::cutoffs::{CutoffChecker, FalseCutoff};
use crate::entry_counts::EntryCounter;
use crate::evidence::find_evidence;
use crate::expectations::{Contradiction, list_leaf_hashes};
use crate::pipeline::{Pipeline, build_thread_pool};
use crate::source::Items;
use crate::throttle::Throttle;
use crate::{
    AuditCheckpoint, AuditError, Expectations, Finding, FindingKind, Progress, Report, Source,
    Totals,
};

/// Where a block is in the ledger's chain.
pub(crate) type Slot = (Epoch, Height);

/// Each lost range, with the state of its `resume`.
pub type ResumeStates = Arc<[(LostRange, CommittedState)]>;

pub struct Audit {
    pub genesis: Committee,
    /// At least one copy of the ledger.
    pub sources: Vec<Source>,
    pub expectations: Expectations,
    /// An earlier audit, which the ledger must extend.
    pub earlier: Option<AuditCheckpoint>,
    /// J7: of the verified signed losses. The audit reports such a gap, and continues after it.
    pub losses: ResumeStates,
    /// Verifies the prefix of `earlier` again.
    pub is_full: bool,
    /// Counts each member's entries in this range. It implies `is_full`.
    pub times: Option<TimeRange>,
    /// Limits how fast each source is read. By default only a busy node is read more slowly.
    pub max_bytes_per_second: Option<NonZero<u64>>,
}

impl Audit {
    /// An audit of the whole of `sources`, with no further input.
    pub fn new(genesis: Committee, sources: Vec<Source>) -> Self {
        Self {
            genesis,
            sources,
            expectations: Expectations::default(),
            earlier: None,
            losses: Arc::default(),
            is_full: false,
            times: None,
            max_bytes_per_second: None,
        }
    }

    /// Blocks until the audit ends, so an async task must not call it.
    pub fn run(self, show_progress: impl FnMut(Progress)) -> Result<Report, AuditError> {
        self.run_resumably(show_progress, drop)
    }

    /// Like [`Audit::run`]. Before it returns an error, it passes what it has verified beyond the
    /// earlier audit to `save_progress`.
    pub fn run_resumably(
        mut self,
        mut show_progress: impl FnMut(Progress),
        save_progress: impl FnOnce(AuditCheckpoint),
    ) -> Result<Report, AuditError> {
        let earlier_size =
            self.earlier.as_ref().map_or(0, |earlier| earlier.totals.checkpoint.size);
        let all_sources = self.sources.clone();
        let proved_fork = self.sources.iter().find_map(Source::find_proved_fork);
        // Resuming takes requests, whose failure would precede that finding.
        self.is_full |= proved_fork.is_some();
        let (start, all_items) = self.open_sources()?;
        let is_resumed = start.state.certificate().is_some();
        let all_expectations = is_resumed.then(|| self.expectations.clone());
        let (pool, source_count) = (build_thread_pool()?, self.sources.len());
        let start_copy = |(source, items): (&Source, Items)| {
            let throttle = Throttle::new(self.max_bytes_per_second, source.build_length_probe()?);
            let (throttle, replay) = (Arc::new(throttle.into()), Replay::new(start.state.clone()));
            let pipeline = Pipeline::start(items, replay, pool.clone(), source_count, throttle)?;
            LedgerCopy::new(source, pipeline, start.state.clone(), self.losses.clone())
        };
        let copies = self.sources.iter().zip(all_items).map(start_copy);
        let mut comparison = Comparison {
            copies: copies.collect::<Result<_, AuditError>>()?,
            cutoffs: CutoffChecker::new(std::mem::take(&mut self.expectations.cutoffs)),
            counter: EntryCounter::new(
                std::mem::take(&mut self.expectations.statements),
                self.times,
            ),
            expectations: self.expectations,
            losses: self.losses.clone(),
            last_slot: start.state.get_epoch_and_height(),
            totals: start.totals,
            totals_before_gap: None,
            earlier_offsets: start.block_offsets.clone(),
            block_times: BlockTimeChecker::default(),
        };
        let result = match (comparison.run(&mut show_progress), proved_fork) {
            (Err(Interruption::Finding(finding)), _)
                if matches!(finding.kind, FindingKind::Fork | FindingKind::LostTail) =>
            {
                Err(finding.into())
            }
            (result, proved_fork) => proved_fork.map_or(result, |finding| Err(finding.into())),
        };
        let is_invalid =
            matches!(&result, Err(Interruption::Finding(it)) if it.kind == FindingKind::Invalid);
        // A log may hold the earlier audit's last block as a discarded one. Only its committed chain shows that.
        if let Some(expectations) = all_expectations
            && (is_invalid || result.is_ok())
            && comparison.copies.iter().any(|copy| copy.may_contradict(&start.state, is_invalid))
        {
            drop(comparison);
            let (sources, earlier) = (all_sources, Some(start));
            let full_audit = Self { sources, expectations, earlier, is_full: true, ..self };
            return full_audit.run_resumably(show_progress, save_progress);
        }
        let outcome = match result {
            Ok(()) => Ok(comparison.build_checkpoint(comparison.get_longest_copy(), &self.sources)),
            Err(Interruption::Finding(finding)) => Err(finding),
            Err(Interruption::Error(error)) => {
                // Other copies than the failed one may have blocks that are not compared yet.
                let compared = comparison.copies.iter().filter(|copy| !copy.has_pending_block());
                if let Some(copy) = compared.max_by_key(|copy| copy.get_size())
                    && copy.state().tip().checkpoint == comparison.totals.checkpoint
                    && copy.get_size() > earlier_size
                    && comparison.copies.iter().all(|copy| copy.gaps.is_empty())
                    && copy.state().certificate().is_some()
                {
                    save_progress(comparison.build_checkpoint(copy, &self.sources));
                }
                return Err(error);
            }
        };
        Ok(Report {
            verified: comparison.totals_before_gap.unwrap_or(comparison.totals),
            skipped: start.totals,
            copies: comparison.copies.iter().map(LedgerCopy::summarize).collect(),
            node_defects: comparison
                .copies
                .iter()
                .flat_map(LedgerCopy::list_node_defects)
                .cloned()
                .collect(),
            epochs: comparison.get_longest_copy().state().epochs().clone(),
            unchecked_cutoffs: comparison.cutoffs.list_unchecked_times(),
            range: (self.times.is_some() && outcome.is_ok()).then_some(comparison.counter.summary),
            backward_time_positions: comparison.block_times.backward_positions,
            outcome,
        })
    }

    /// The epochs that the sources prove. Nodes serve the proofs, and a directory has to be audited.
    /// Blocks like [`Audit::run`].
    pub fn read_epochs(self) -> Result<EpochChain, AuditError> {
        let served = self.sources.iter().filter_map(|source| match source {
            Source::Node(node) => Some(node.get_epochs()),
            Source::Directory(_) => None,
        });
        match served.max_by_key(|epochs| epochs.current().epoch()) {
            Some(epochs) => Ok(Arc::unwrap_or_clone(epochs)),
            None => Ok(self.run(|_| {})?.epochs),
        }
    }

    /// Resumes if every source has the earlier audit's last block and no receipt is older.
    /// Otherwise a full audit shows whether the ledger is truncated or forked.
    fn open_sources(&mut self) -> Result<(AuditCheckpoint, Vec<Items>), AuditError> {
        let read_sources =
            |sources: &[Source], start: &AuditCheckpoint| -> Result<Option<Vec<_>>, _> {
                sources.iter().map(|source| source.read_after(start)).collect()
            };
        if let Some(earlier) = self.earlier.take()
            && let Some(certificate) = earlier.state.certificate()
        {
            self.expectations.insert(&"the earlier audit".into(), certificate, None)?;
            self.expectations.insert_epoch_ends(earlier.state.epochs());
            if !self.is_full
                && self.times.is_none()
                && self.expectations.can_start_at(certificate.checkpoint(), earlier.state.epochs())
                && let sources = self.list_continuing_sources(&earlier)?
                && !sources.is_empty()
                && let Some(all_items) = read_sources(&sources, &earlier)?
            {
                self.sources = sources;
                return Ok((earlier, all_items));
            }
        }
        let start = AuditCheckpoint::from_genesis(self.genesis.clone());
        let all_items =
            read_sources(&self.sources, &start)?.expect("every source starts at genesis");
        Ok((start, all_items))
    }

    /// Leaves out the archived copies that end within `earlier`, such as that of a replaced node. Returns
    /// none unless the first of the others commits the last block of each of those.
    fn list_continuing_sources(
        &self,
        earlier: &AuditCheckpoint,
    ) -> Result<Vec<Source>, AuditError> {
        let (mut sources, mut archive_ends) = (Vec::new(), Vec::new());
        for source in &self.sources {
            match source {
                Source::Directory(copy)
                    if let Some(end) = copy.find_archive_end_before(earlier)? =>
                {
                    archive_ends.push(end);
                }
                _ => sources.push(source.clone()),
            }
        }
        for end in archive_ends {
            // C3: the last height of an epoch differs between nodes.
            let next = earlier.state.epochs().get_committee(end.epoch.next());
            if !next.is_ok_and(|next| next.genesis_block().checkpoint == end.block.checkpoint)
                && let Some(source) = sources.first()
                && !source.has_commit(end)?
            {
                return Ok(Vec::new());
            }
        }
        Ok(sources)
    }
}

struct Comparison {
    copies: Vec<LedgerCopy>,
    expectations: Expectations,
    losses: ResumeStates,
    /// Of the last compared block.
    last_slot: Slot,
    /// Of the blocks that all checks have passed.
    totals: Totals,
    /// Set once the audit has passed entries that no copy has.
    totals_before_gap: Option<Totals>,
    earlier_offsets: BTreeMap<u64, LogOffset>,
    block_times: BlockTimeChecker,
    cutoffs: CutoffChecker,
    counter: EntryCounter,
}

impl Comparison {
    fn run(&mut self, mut show_progress: impl FnMut(Progress)) -> Result<(), Interruption> {
        let highest = self.expectations.find_highest();
        self.expectations.start_at(self.copies[0].state().tip().checkpoint);
        while let Some(CommittedBlock { block, payload_bytes }) = self.take_agreed_block()? {
            self.skip_gap_before(get_slot(&block));
            self.check_signed_boundaries(&block)?;
            if let Err(contradiction) =
                self.expectations.check_block(&block, self.totals.checkpoint.size)
            {
                return Err(self.report_contradiction(contradiction).into());
            }
            let dated_blocks = self.block_times.record_block(&block);
            if let Err(cutoff) = self.cutoffs.check_block(block.execution.checkpoint, &dated_blocks)
            {
                return Err(self.report_cutoff(FindingKind::FalseCutoff, cutoff).into());
            }
            let epochs = self.copies.iter().map(|copy| copy.state().epochs());
            let get_format = || {
                let newest = epochs.max_by_key(|it| it.current().epoch());
                newest.expect("an audit has a copy").get_envelope_format()
            };
            self.counter.check_block(&block, get_format, &dated_blocks)?;
            self.totals.payload_byte_count += payload_bytes as u64;
            self.totals.checkpoint = block.execution.checkpoint;
            show_progress(Progress { totals: self.totals, fraction: self.copies[0].fraction });
        }
        // An archive lacks the newest segments, and its node may be long gone, so a longer copy
        // shows no defect of it.
        let longest_size = self.get_longest_copy().get_size();
        let shortest = (self.copies.iter())
            .filter(|copy| !copy.is_archive || copy.get_size() == longest_size)
            .min_by_key(|copy| copy.get_size());
        match highest.zip(shortest) {
            Some((expected, copy)) if copy.get_size() < expected.certificate.checkpoint().size => {
                if copy.lacks_attachments {
                    return Err(AuditError::MissingAttachments { name: copy.name.clone() }.into());
                }
                let (name, size, origin) = (&copy.name, copy.get_size(), &expected.origin);
                let expected_size = expected.certificate.checkpoint().size;
                let mut description =
                    format!("{name} has {size} entries, and {origin} proves {expected_size}");
                if copy.is_archive {
                    description += ": if those are too recent to be archived, add a node's copy";
                }
                Err(Finding::new(FindingKind::Truncated, size, description).into())
            }
            _ => match self.cutoffs.find_beyond(longest_size) {
                Some(cutoff) => Err(self.report_cutoff(FindingKind::Truncated, cutoff).into()),
                None => Ok(self.check_gaps()?),
            },
        }
    }

    /// The finding has `kind`, unless a recovery may have dropped the cutoff's entries.
    fn report_cutoff(&self, kind: FindingKind, cutoff: FalseCutoff) -> Finding {
        let FalseCutoff { position, epoch, description } = cutoff;
        match self.find_unproved_tail(epoch).filter(|start| *start <= position) {
            Some(start) => Finding::new(FindingKind::LostTail, start, description),
            None => Finding::new(kind, position, description),
        }
    }

    /// Fails if a copy has a gap with entries. No report follows, so missing segments come first.
    fn check_gaps(&self) -> Result<(), AuditError> {
        let Some(copy) = self.copies.iter().find(|copy| !copy.gaps.is_empty()) else {
            return Ok(());
        };
        let mut summaries = self.copies.iter().map(LedgerCopy::summarize);
        if let Some(summary) = summaries.find(|it| it.lacks_later_segments && !it.is_archive) {
            return Err(AuditError::MissingSegments { name: summary.name });
        }
        let positions = Vec::from_iter(copy.gaps.iter().map(|(_, it)| format!("{it:?}")));
        let (name, positions) = (copy.name.clone(), positions.join(", "));
        Err(AuditError::MissingEntries { name, positions, size: copy.get_size() })
    }

    /// J6: across a gap, only the signed `before` shows that both sides are of one ledger. The height of an
    /// unconfirmed one may be false, so this compares checkpoints.
    fn check_signed_boundaries(&mut self, block: &ExecutedBlock) -> Result<(), Finding> {
        let (slot, actual) = (get_slot(block), block.execution.checkpoint);
        let contradicts_block = |range: &LostRange| {
            let expected = range.before.checkpoint;
            let is_comparable = expected.size == actual.size
                || range.is_before_confirmed && range.before.height == slot.1;
            range.before_epoch == slot.0 && is_comparable && expected != actual
        };
        // A recovery from earlier backups may have dropped the boundary.
        if block.full_block.block.header.is_recovery()
            || !self.losses.iter().any(|(range, _)| contradicts_block(range))
        {
            return Ok(());
        }
        let (name, (epoch, height)) = (&self.get_longest_copy().name, slot);
        let description = format!(
            "a signed loss follows another ledger than {name}, which has root {} in block {height} of \
             epoch {epoch}",
            actual.root
        );
        Err(self.report_fork(self.totals.checkpoint.size, description, slot, None))
    }

    fn skip_gap_before(&mut self, slot: Slot) {
        let gaps = self.copies.iter().flat_map(|copy| &copy.gaps).filter(|gap| gap.0 < slot);
        let end = gaps.map(|(_, positions)| positions.end).max().unwrap_or(0);
        let (last_epoch, last_height) = std::mem::replace(&mut self.last_slot, slot);
        let (size, skips_blocks) =
            (self.totals.checkpoint.size, slot.0 == last_epoch && slot.1 > last_height.next());
        // T3: a gap without entries may have the anchor of earlier ones.
        if end > size || skips_blocks {
            self.block_times.skip_gap();
            self.cutoffs.skip_gap(end.max(size));
        }
        if end > size {
            self.totals_before_gap.get_or_insert(self.totals);
            self.counter.skip_gap(end);
            self.totals.checkpoint.size = end;
            self.expectations.discard_prefix(end);
        }
    }

    /// Takes the lowest block that any copy has left, from every copy that has its slot.
    fn take_agreed_block(&mut self) -> Result<Option<CommittedBlock>, Interruption> {
        let mut next_blocks = Vec::with_capacity(self.copies.len());
        for (index, copy) in self.copies.iter_mut().enumerate() {
            if copy.peek_block()?.is_none() {
                copy.certify_tail(&self.expectations);
            }
            next_blocks.extend(copy.peek_block()?.map(|block| (index, block.clone())));
        }
        let Some(slot) = next_blocks.iter().map(|(_, block)| get_slot(block)).min() else {
            return Ok(None);
        };
        next_blocks.retain(|(_, block)| get_slot(block) == slot);
        let ((first_index, first), mut agreed_block) = (&next_blocks[0], None);
        for (index, block) in &next_blocks {
            if block.full_block.id != first.full_block.id {
                let [left, right] = [first, block].map(|block| list_leaf_hashes(block));
                let equal_count =
                    left.iter().zip(&right).take_while(|pair| pair.0 == pair.1).count();
                let [left, right] = [*first_index, *index].map(|index| &self.copies[index].name);
                let (epoch, height) = slot;
                let description =
                    format!("{left} and {right} differ in block {height} of epoch {epoch}");
                let position = self.totals.checkpoint.size + equal_count as u64;
                return Err(self.report_fork(position, description, slot, None).into());
            }
            agreed_block = self.copies[*index].take_block();
        }
        Ok(agreed_block)
    }

    fn report_contradiction(&mut self, contradiction: Contradiction) -> Finding {
        let Contradiction { expectation, position } = contradiction;
        let (origin, certificate) = (&expectation.origin, &expectation.certificate);
        let (size, root) = (certificate.checkpoint().size, certificate.checkpoint().root);
        let description = format!(
            "{origin} proves another ledger than {}, with size {size} and root {root}",
            self.get_longest_copy().name
        );
        self.report_fork(
            position,
            description,
            (certificate.header.epoch, certificate.header.height),
            Some(certificate),
        )
    }

    /// Reads on until the votes for the blocks around `slot` have appeared in later blocks.
    fn report_fork(
        &mut self,
        position: u64,
        description: String,
        slot: Slot,
        contradicted: Option<&VerifiedCertificate>,
    ) -> Finding {
        let end = (slot.0, Height(slot.1.0.saturating_add(PIPELINE_WINDOW)));
        for copy in &mut self.copies {
            while copy.peek_block().is_ok_and(|next| next.is_some_and(|next| get_slot(next) <= end))
            {
                copy.take_block();
            }
        }
        let logged = self.copies.iter().flat_map(LedgerCopy::iter_recent_records).cloned();
        let supplied = self.expectations.iter_certificates().chain(contradicted);
        let supplied =
            supplied.map(|verified| LogRecord::Certificate(verified.as_shared().clone()));
        let committee = self.get_longest_copy().state().epochs().get_committee(slot.0);
        let evidence = committee.map(|committee| find_evidence(committee, logged.chain(supplied)));
        let evidence = evidence.unwrap_or_default();
        match self.find_unproved_tail(slot.0).filter(|start| *start <= position) {
            Some(start) if evidence.is_empty() => {
                let description = format!(
                    "{description}: the operators have signed that acknowledged entries of epoch {} \
                     from position {start} on may be lost",
                    slot.0
                );
                Finding::new(FindingKind::LostTail, position, description)
            }
            _ => Finding { evidence, ..Finding::new(FindingKind::Fork, position, description) },
        }
    }

    fn find_unproved_tail(&self, epoch: Epoch) -> Option<u64> {
        let logged =
            self.copies.iter().find_map(|copy| copy.state().epochs().find_unproved_tail(epoch));
        logged.or(self.expectations.unproved_tails.get(&epoch).copied())
    }

    /// Of equally long copies, the one that has committed the fewest empty blocks.
    fn get_longest_copy(&self) -> &LedgerCopy {
        let get_rank = |copy: &&LedgerCopy| (Reverse(copy.get_size()), copy.state().tip().height);
        self.copies.iter().min_by_key(get_rank).expect("an audit has a source")
    }

    fn build_checkpoint(&self, last_copy: &LedgerCopy, sources: &[Source]) -> AuditCheckpoint {
        let offsets = sources.iter().zip(&self.copies);
        let offsets = offsets
            .filter_map(|(source, copy)| source.find_log_id().zip(copy.find_committed_offset()));
        AuditCheckpoint {
            state: last_copy.state().clone(),
            totals: self.totals,
            block_offsets: self.earlier_offsets.clone().into_iter().chain(offsets).collect(),
        }
    }
}

fn get_slot(block: &ExecutedBlock) -> Slot {
    (block.full_block.block.header.epoch, block.full_block.id.height)
}
