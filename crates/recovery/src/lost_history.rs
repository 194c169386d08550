//! J6: finds the history that no remaining node holds, and builds the loss that operators sign.

use std::ops::Range;

use nuvale_execution::{
    BlockKey, Boundary, JoinSnapshot, LossDeclaration, LostRange, SignedLoss, get_next_key,
};
use nuvale_types::merkle::Subtree;
use nuvale_types::{
    Committee, Configuration, Epoch, EpochChain, Header, Height, NodeId, VerifyError,
};

use crate::lost_boundaries::{
    BoundaryClaim, SelectedBoundary, find_common_gaps, select_boundaries,
};
use crate::survivors::Survivors;
use crate::{Named, Refusal, SurvivorReport, extend_epochs};

/// What no node of `next` has, or gets from the plan with `header`. `epochs` end with the plan's.
pub(crate) fn find_lost_history(
    survivors: &Survivors<'_>,
    epochs: &EpochChain,
    (next, lagging_ids): (&Configuration, &[NodeId]),
    header: &Header,
    max_false_count: usize,
) -> Result<Option<SignedLoss>, Refusal> {
    let end = (header.epoch, header.height);
    let remaining = next.iter_all_nodes().filter_map(|node| survivors.reports.get(&node.id));
    let gaps = remaining.map(|Named { value: report, .. }| {
        list_gaps(report, lagging_ids.contains(&report.node_id).then_some(end))
    });
    build_loss(survivors, epochs, gaps, end, max_false_count)
}

/// The voting nodes of `next` whose reports lack no history that another remaining node has. `header` is the plan's.
pub(crate) fn list_voters_with_history(
    survivors: &Survivors<'_>,
    next: &Configuration,
    header: &Header,
) -> Vec<u16> {
    let bounds = (Epoch(0), Height(1))..(header.epoch, header.height);
    let find_gaps = |node_id| Some(list_gaps(&survivors.reports.get(&node_id)?.value, None));
    let lost =
        find_common_gaps(&bounds, next.iter_all_nodes().filter_map(|node| find_gaps(node.id)));
    let has_history = |node_id: &NodeId| {
        find_gaps(*node_id).is_some_and(|gaps| find_common_gaps(&bounds, [gaps]) == lost)
    };
    next.nodes.iter().map(|node| node.id).filter(has_history).map(|node_id| node_id.0).collect()
}

/// J5: a survivor that `next` removes may have the only intact copy of each block that it holds and that no
/// remaining node has read. `header` is the plan's.
pub(crate) fn check_removed_copies(
    survivors: &Survivors<'_>,
    (next, lagging_ids): (&Configuration, &[NodeId]),
    header: &Header,
) -> Result<(), Refusal> {
    let end = (header.epoch, header.height);
    let (remaining, removed): (Vec<_>, Vec<_>) = (survivors.reports.values().map(|it| &it.value))
        .partition(|report| next.iter_all_nodes().any(|node| node.id == report.node_id));
    let list_report_gaps =
        |it: &SurvivorReport| list_gaps(it, lagging_ids.contains(&it.node_id).then_some(end));
    let (unverified, verified): (Vec<_>, Vec<_>) =
        remaining.into_iter().partition(|report| report.missing_history.has_unread_blocks);
    let bounds = (Epoch(0), Height(1))..end;
    let unread_blocks = find_common_gaps(&bounds, verified.into_iter().map(list_report_gaps));
    // A block that no remaining node claims is a loss, which the operators accept or not.
    let holds_unread_block = |report: &&SurvivorReport| {
        unverified.iter().any(|claimant| {
            let gaps = [list_report_gaps(report), list_report_gaps(claimant)].concat();
            find_common_gaps(&bounds, [unread_blocks.clone(), gaps]) != unread_blocks
        })
    };
    let holder = removed.into_iter().find(holds_unread_block);
    holder.map_or(Ok(()), |report| Err(Refusal::UnreadHistory(report.node_id)))
}

/// The unsigned loss of the blocks that none of `reports` has, for a ledger that continues in its epoch.
/// Also returns the epochs up to that one.
///
/// # Panics
/// If `reports` is empty.
pub fn declare_loss(
    reports: &[Named<SurvivorReport>],
    mut epochs: EpochChain,
) -> Result<(Option<SignedLoss>, EpochChain), Refusal> {
    let survivors = Survivors::new(reports, &[])?;
    extend_epochs(&mut epochs, reports)?;
    let committee = epochs.current();
    let voter_count =
        survivors.reports.keys().filter(|id| committee.get_voter(**id).is_ok()).count();
    let (required, epoch) = (committee.quorums().quorum, committee.epoch());
    if voter_count < required || survivors.committee.epoch() < epoch {
        return Err(Refusal::TooFewHistoryReports { required, epoch });
    }
    let tips = reports.iter().map(|report| report.value.recovered.state.get_epoch_and_height());
    let end = get_next_key(tips.max().expect("there is a report"));
    let gaps = reports.iter().map(|report| list_gaps(&report.value, Some(end)));
    let loss = build_loss(&survivors, &epochs, gaps, end, committee.quorums().max_faulty)?;
    Ok((loss, epochs))
}

/// With `end`, the blocks from the committed tip up to it count as missing.
fn list_gaps(report: &SurvivorReport, end: Option<BlockKey>) -> Vec<Range<BlockKey>> {
    let tail = end.map(|end| get_next_key(report.recovered.state.get_epoch_and_height())..end);
    report.missing_history.missing_blocks.iter().cloned().chain(tail).collect()
}

/// A verified boundary of a report.
struct Witness<'report> {
    claim: BoundaryClaim,
    boundary: &'report Boundary,
    snapshot: Option<JoinSnapshot>,
    certified_size: Option<u64>,
}

impl<'report> Witness<'report> {
    fn verify(
        node_id: NodeId,
        boundary: &'report Boundary,
        epochs: &EpochChain,
    ) -> Result<Self, VerifyError> {
        let (key, block) = ((boundary.epoch, boundary.block.height), boundary.block);
        let genesis = epochs.get_committee(Epoch(0))?;
        let decode = |bytes| JoinSnapshot::decode_for_history(Committee::clone(genesis), bytes);
        let snapshot = boundary.snapshot.as_deref().map(decode).transpose()?;
        let mut states = snapshot.iter().map(JoinSnapshot::state);
        if states.any(|state| (state.get_epoch_and_height(), state.tip()) != (key, block)) {
            return Err(VerifyError::InvalidBlock("a boundary has the snapshot of another block"));
        }
        let certified_size = boundary.verify_proof(epochs)?;
        let claim = BoundaryClaim {
            node_id,
            key,
            block,
            is_proved: certified_size.is_some(),
            is_attested: boundary.is_attested,
            has_snapshot: snapshot.is_some(),
        };
        Ok(Self { claim, boundary, snapshot, certified_size })
    }

    fn matches_boundary(&self, selected: SelectedBoundary) -> bool {
        (self.claim.key, self.claim.block) == (selected.key, selected.block)
    }

    /// Those hashes of its proof that also cover the positions up to `end_size`.
    fn list_subtree_hashes(&self, end_size: u64) -> Vec<nuvale_types::Digest> {
        let start = self.claim.block.checkpoint.size;
        let proved = Subtree::cover_range(start..self.certified_size.unwrap_or(start));
        let pairs = proved.zip(Subtree::cover_range(start..end_size));
        let hashes = self.boundary.proof.iter().flat_map(|proof| &proof.subtree_hashes);
        hashes.copied().take(pairs.take_while(|(left, right)| left == right).count()).collect()
    }
}

fn build_loss(
    survivors: &Survivors<'_>,
    epochs: &EpochChain,
    gaps_by_node: impl Iterator<Item = Vec<Range<BlockKey>>>,
    end: BlockKey,
    max_false_count: usize,
) -> Result<Option<SignedLoss>, Refusal> {
    let gaps = find_common_gaps(&((Epoch(0), Height(1))..end), gaps_by_node);
    if gaps.is_empty() {
        return Ok(None);
    }
    let mut witnesses = Vec::new();
    for Named { name, value: report } in survivors.reports.values() {
        let boundaries = report.missing_history.boundaries.iter();
        for boundary in boundaries.filter(|it| (it.epoch, it.block.height) < end) {
            let witness = Witness::verify(report.node_id, boundary, epochs);
            let build_refusal = |source| Refusal::InvalidBoundary { name: name.clone(), source };
            witnesses.push(witness.map_err(build_refusal)?);
        }
    }
    let epoch = epochs.current().epoch();
    let committees = (0..=epoch.0).filter_map(|epoch| epochs.get_committee(Epoch(epoch)).ok());
    let geneses =
        Vec::from_iter(committees.map(|it| ((it.epoch(), Height(0)), it.genesis_block())));
    let claims = Vec::from_iter(witnesses.iter().map(|witness| witness.claim));
    let selected = select_boundaries(&gaps, &geneses, &claims, max_false_count)?;
    let (ranges, snapshots) = selected.into_iter().map(|it| build_range(it, &witnesses)).unzip();
    let declaration = LossDeclaration { ledger_id: epochs.ledger_id(), epoch, ranges };
    Ok(Some(SignedLoss { declaration, signatures: Vec::new(), snapshots }))
}

/// Also returns the encoded snapshot. Nothing proves its stream heads, so it is the most frequent one.
fn build_range(
    [before, resume]: [SelectedBoundary; 2],
    witnesses: &[Witness<'_>],
) -> (LostRange, Vec<u8>) {
    let snapshots = witnesses.iter().filter(|it| it.matches_boundary(resume));
    let snapshots =
        snapshots.filter_map(|witness| Some((witness.claim.node_id, witness.snapshot.as_ref()?)));
    let snapshots =
        Vec::from_iter(snapshots.map(|(id, it)| (id, it.state().compute_snapshot_id(), it)));
    let get_rank = |&&(_, id, snapshot): &&(_, _, &JoinSnapshot)| {
        let node_ids = snapshots.iter().filter(|other| other.1 == id).map(|other| other.0);
        (std::collections::BTreeSet::from_iter(node_ids).len(), snapshot.has_recent_blocks())
    };
    let (_, id, snapshot) = snapshots.iter().max_by_key(get_rank).expect("a resume has a snapshot");
    let provers = witnesses.iter().filter(|witness| witness.matches_boundary(before));
    let subtree_hashes = provers.map(|it| it.list_subtree_hashes(id.size)).max_by_key(Vec::len);
    let range = LostRange {
        before_epoch: before.key.0,
        before: before.block,
        resume: *id,
        is_before_confirmed: before.is_confirmed,
        is_resume_confirmed: resume.is_confirmed,
        subtree_hashes: subtree_hashes.unwrap_or_default(),
    };
    (range, snapshot.encode())
}

pub(crate) fn describe_loss(loss: &SignedLoss) -> String {
    let ranges = &loss.declaration.ranges;
    let positions = ranges.iter().map(LostRange::get_positions).filter(|it| !it.is_empty());
    let (positions, (epoch, height)) = (Vec::from_iter(positions), ranges[0].get_blocks().start);
    match positions.is_empty() {
        false => format!("no remaining node holds positions {}", format_ranges(&positions)),
        true => format!(
            "no remaining node holds block {height} of epoch {epoch}, without which no copy is \
             complete and no audit passes, although no entry is lost"
        ),
    }
}

/// Formats nonempty `ranges` with inclusive ends.
pub fn format_ranges(ranges: &[Range<u64>]) -> String {
    Vec::from_iter(ranges.iter().map(|it| format!("{} to {}", it.start, it.end - 1))).join(", ")
}
