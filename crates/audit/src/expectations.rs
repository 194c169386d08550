//! What saved receipts and earlier audits say that the ledger contains.

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::ExecutedBlock;
use nuvale_types::{
    Certificate, Checkpoint, Cutoff, Digest, Epoch, EpochChain, Height, MemberStatement, Position,
    VerifiedCertificate,
};

use crate::AuditError;
use crate::cutoffs::ExpectedCutoff;
use crate::entry_counts::{ExpectedCounts, MemberCounts};

/// The most distinct certificates in the receipts of one audit. Each takes about 1 KB of memory.
pub const MAX_EXPECTED_CHECKPOINTS: usize = 4_000_000;
/// The most receipts in one audit. Each takes about 100 bytes of memory.
pub const MAX_EXPECTED_LEAVES: usize = 40_000_000;

/// A certificate that did not come from a copy under audit.
#[derive(Debug)]
pub(crate) struct Expectation {
    /// Names the file that supplied it.
    pub origin: Arc<str>,
    pub certificate: VerifiedCertificate,
}

/// An expectation that the ledger contradicts, at `position` or before it.
pub(crate) struct Contradiction {
    pub expectation: Arc<Expectation>,
    pub position: u64,
}

/// Each of the pending maps shrinks from the front as the audit passes its keys.
#[derive(Clone, Debug, Default)]
pub struct Expectations {
    /// By the digest of the certificate's header.
    all: BTreeMap<Digest, Vec<Arc<Expectation>>>,
    count: usize,
    pending_leaves: BTreeMap<(Position, Digest), Arc<Expectation>>,
    pending_checkpoints: BTreeMap<(u64, Digest), Arc<Expectation>>,
    pending_blocks: BTreeMap<(Epoch, Height, Digest), Arc<Expectation>>,
    /// Unlike a receipt, the end of an epoch binds only a copy that reaches its size or ends that epoch.
    pending_epoch_ends: BTreeMap<(u64, Digest), Arc<Expectation>>,
    /// The position at which a recovery has ended each known epoch whose tail is unproved (C6).
    pub(crate) unproved_tails: BTreeMap<Epoch, u64>,
    pub(crate) cutoffs: Vec<ExpectedCutoff>,
    pub(crate) statements: Vec<ExpectedCounts>,
}

impl Expectations {
    /// Expects the prefix that `certificate` commits, and `leaf`, which is proven to be in it.
    pub fn insert(
        &mut self,
        origin: &Arc<str>,
        certificate: &VerifiedCertificate,
        leaf: Option<(Position, Digest)>,
    ) -> Result<(), AuditError> {
        let variants = self.all.entry(certificate.header.compute_digest()).or_default();
        let known = variants.iter().find(|known| known.certificate == *certificate).cloned();
        let expectation = known.unwrap_or_else(|| {
            let (origin, certificate) = (origin.clone(), certificate.clone());
            self.count += 1;
            variants.push_mut(Arc::new(Expectation { origin, certificate })).clone()
        });
        let block = certificate.committed_block();
        let Checkpoint { size, root } = block.checkpoint;
        self.pending_leaves.extend(leaf.map(|leaf| (leaf, expectation.clone())));
        self.pending_checkpoints.insert((size, root), expectation.clone());
        if block.height > Height(0) {
            self.pending_blocks
                .insert((certificate.header.epoch, block.height, block.digest), expectation);
        }
        self.check_limits()
    }

    fn check_limits(&self) -> Result<(), AuditError> {
        let limits = [
            ("certificates", self.count, MAX_EXPECTED_CHECKPOINTS),
            ("entries", self.pending_leaves.len(), MAX_EXPECTED_LEAVES),
        ];
        let exceeded = limits.into_iter().find(|(_, count, limit)| count > limit);
        exceeded.map_or(Ok(()), |(what, _, limit)| Err(AuditError::TooManyReceipts { what, limit }))
    }

    /// Expects `cutoff`, which the voters of `epoch` have signed. It counts as a certificate.
    pub fn insert_cutoff(
        &mut self,
        origin: &Arc<str>,
        cutoff: Cutoff,
        epoch: Epoch,
    ) -> Result<(), AuditError> {
        self.cutoffs.push(ExpectedCutoff { origin: origin.clone(), cutoff, epoch });
        self.count += 1;
        self.check_limits()
    }

    /// Expects the cutoffs and the counts of `statement`, which is valid under `epochs`.
    pub fn insert_statement(
        &mut self,
        origin: &Arc<str>,
        statement: &MemberStatement,
        epochs: &EpochChain,
    ) -> Result<(), AuditError> {
        let &MemberStatement {
            member_id, sent_count, received_count, ref since, ref until, ..
        } = statement;
        let positions = MemberStatement::get_positions(member_id, since.as_ref(), until, epochs);
        let counts = MemberCounts { sent_count, received_count };
        self.statements.push(ExpectedCounts {
            origin: origin.clone(),
            member_id,
            positions,
            counts,
        });
        since
            .iter()
            .chain([until])
            .try_for_each(|it| self.insert_cutoff(origin, it.cutoff, it.epoch))
    }

    /// Expects that a copy which reaches the end of one of `epochs` has the same root there, and that no
    /// copy ends that epoch earlier.
    pub fn insert_epoch_ends(&mut self, epochs: &EpochChain) {
        self.unproved_tails.extend(epochs.iter_unproved_tails());
        for proof in epochs.proofs() {
            let certificate = epochs.verify_certificate(Certificate::clone(&proof.certificate));
            let certificate = certificate.expect("a chain has only valid proofs");
            let (epoch, Checkpoint { size, root }) =
                (certificate.header.epoch, certificate.checkpoint());
            let origin = match certificate.header.is_recovery() {
                true => format!("the recovery that ends epoch {epoch}"),
                false => format!("the known end of epoch {epoch}"),
            };
            let expectation = Expectation { origin: origin.into(), certificate };
            self.pending_epoch_ends.insert((size, root), Arc::new(expectation));
        }
    }

    /// The size of the longest expected prefix.
    pub fn get_highest_size(&self) -> u64 {
        let certified = self.pending_checkpoints.last_key_value().map(|((size, _), _)| *size);
        self.cutoffs.iter().map(|it| it.cutoff.checkpoint.size).chain(certified).max().unwrap_or(0)
    }

    pub(crate) fn find_highest(&self) -> Option<Arc<Expectation>> {
        self.pending_checkpoints.last_key_value().map(|(_, expectation)| expectation.clone())
    }

    pub(crate) fn iter_certificates(&self) -> impl Iterator<Item = &VerifiedCertificate> {
        self.all.values().flatten().map(|expectation| &expectation.certificate)
    }

    /// Whether every expectation can be checked without the blocks up to `start`, which has `epochs`.
    pub(crate) fn can_start_at(&self, start: Checkpoint, epochs: &EpochChain) -> bool {
        let is_verified = |Expectation { certificate, .. }: &Expectation| {
            let next = epochs.get_committee(certificate.header.epoch.next());
            next.is_ok_and(|next| next.genesis_block().checkpoint == certificate.checkpoint())
        };
        let mut epoch_ends = self.pending_epoch_ends.iter().filter(|((size, _), it)| {
            *size <= start.size || it.certificate.header.epoch < epochs.current().epoch()
        });
        let mut ended =
            self.pending_blocks.iter().take_while(|(key, _)| key.0 < epochs.current().epoch());
        let mut earlier = self.pending_checkpoints.keys().take_while(|key| key.0 <= start.size);
        self.cutoffs.is_empty()
            && earlier.all(|key| *key == (start.size, start.root))
            && epoch_ends.all(|(_, it)| is_verified(it))
            && ended.all(|(_, it)| it.certificate.checkpoint().size <= start.size)
    }

    /// Discards what a verified checkpoint covers, because each leaf is proven in a checkpoint.
    pub(crate) fn start_at(&mut self, start: Checkpoint) {
        self.pending_leaves = self.pending_leaves.split_off(&(Position(start.size), Digest::ZERO));
        self.pending_checkpoints.remove(&(start.size, start.root));
        self.pending_epoch_ends.retain(|(size, _), _| *size > start.size);
    }

    /// Discards what only the first `size` leaves could confirm.
    pub(crate) fn discard_prefix(&mut self, size: u64) {
        self.pending_leaves = self.pending_leaves.split_off(&(Position(size), Digest::ZERO));
        self.pending_checkpoints.retain(|key, _| key.0 > size);
        self.pending_epoch_ends.retain(|key, _| key.0 > size);
    }

    /// Compares the expectations with the next committed block, which starts at `first_position`.
    pub(crate) fn check_block(
        &mut self,
        block: &ExecutedBlock,
        first_position: u64,
    ) -> Result<(), Contradiction> {
        let (header, id) = (&block.full_block.block.header, block.full_block.id);
        let Checkpoint { size, root } = header.checkpoint;
        let mut leaf_hashes = None;
        while let Some(entry) =
            self.pending_leaves.first_entry().filter(|entry| entry.key().0.0 < size)
        {
            let ((Position(position), leaf_hash), expectation) = entry.remove_entry();
            let actual = leaf_hashes.get_or_insert_with(|| list_leaf_hashes(block));
            if actual[(position - first_position) as usize] != leaf_hash {
                return Err(Contradiction { expectation, position });
            }
        }
        // No valid certificate of an epoch covers a leaf after its configuration record.
        if block.execution.seal.is_some() {
            let mut of_epoch = (self.pending_blocks.values())
                .take_while(|it| it.certificate.header.epoch <= header.epoch)
                .chain(
                    self.pending_epoch_ends
                        .values()
                        .filter(|it| it.certificate.header.epoch == header.epoch),
                );
            if let Some(beyond) = of_epoch.find(|it| it.certificate.checkpoint().size > size) {
                return Err(Contradiction { expectation: beyond.clone(), position: size - 1 });
            }
        }
        let checkpoints = self.pending_checkpoints.extract_if(..=(size, MAX_DIGEST), |_, _| true);
        let epoch_ends = self.pending_epoch_ends.extract_if(..=(size, MAX_DIGEST), |_, _| true);
        let other_root = checkpoints
            .chain(epoch_ends)
            .filter(|(key, _)| *key != (size, root))
            .map(|pair| pair.1);
        // A copy may end an epoch at a lower height than the node that issued a receipt.
        let slot = (header.epoch, id.height);
        let blocks = self.pending_blocks.extract_if(..=(slot.0, slot.1, MAX_DIGEST), |_, _| true);
        let other_block = blocks
            .filter(|((epoch, height, digest), _)| {
                (*epoch, *height) == slot && *digest != id.digest
            })
            .map(|pair| pair.1);
        match other_root.chain(other_block).next() {
            Some(expectation) => Err(Contradiction { expectation, position: first_position }),
            None => Ok(()),
        }
    }
}

const MAX_DIGEST: Digest = Digest([u8::MAX; 32]);

/// The hashes of the leaves that `block` appends. A block after the end of its epoch repeats the
/// configuration record's.
pub(crate) fn list_leaf_hashes(block: &ExecutedBlock) -> Vec<Digest> {
    let entries = block.iter_appended().flat_map(|(_, submission)| submission.leaf_hashes());
    let record = block.execution.seal.iter().map(|seal| seal.record.compute_leaf_hash());
    entries.copied().chain(record).collect()
}
