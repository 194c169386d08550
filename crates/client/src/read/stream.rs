//! Verified reads by stream and sequence number.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_api::{decode_hashes, proto};
use nuvale_flow::{SaltSource, StreamQuery};
use nuvale_types::encoding::decode;
use nuvale_types::merkle::{Frontier, RangeProof};
use nuvale_types::{
    Digest, Entry, Epoch, MemberId, Position, Receipt, StreamHead, StreamId, StreamKey,
    VerifiedCertificate,
};

use crate::client::Node;
use crate::committed::StreamProof;
use crate::{Client, CommittedEntry, Error, NodeError};

/// A request that takes this long has probed another node.
const PROBED_PAGE_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CertificateChoice {
    Newest,
    /// Proves when an entry was recorded, and costs the node a search.
    Earliest,
}

pub(crate) fn get_requested_count(query: StreamQuery) -> u64 {
    match query {
        StreamQuery::Range { max_count, .. } => max_count,
        StreamQuery::LastEntry => 1,
    }
}

impl Client {
    /// Returns the receipt of one of this member's entries, or `None` if a quorum has no such entry.
    pub async fn get_receipt(
        &self,
        stream_id: StreamId,
        sequence: u64,
    ) -> Result<Option<Receipt>, Error> {
        let stream = StreamKey { member_id: self.get_member_id().await?, stream_id };
        Ok(self.read_stream(stream, sequence, 1).await?.pop())
    }

    /// Returns the receipts of up to `max_count` consecutive entries: fewer at the end of a page,
    /// and none only if a quorum has none. A member reads its own streams, and an auditor all.
    pub async fn read_stream(
        &self,
        stream: StreamKey,
        from_sequence: u64,
        max_count: u64,
    ) -> Result<Vec<Receipt>, Error> {
        let entries = self
            .find_entries(stream, from_sequence, max_count, CertificateChoice::Earliest)
            .await?;
        Ok(entries.iter().map(CommittedEntry::build_receipt).collect())
    }

    pub(crate) async fn find_entries(
        &self,
        stream: StreamKey,
        from_sequence: u64,
        max_count: u64,
        choice: CertificateChoice,
    ) -> Result<Vec<CommittedEntry>, Error> {
        self.find_expected_entries(stream, from_sequence, max_count, 0, choice).await
    }

    /// The ledger is known to have `expected_count` of the entries.
    pub(crate) async fn find_expected_entries(
        &self,
        stream: StreamKey,
        from_sequence: u64,
        max_count: u64,
        expected_count: u64,
        choice: CertificateChoice,
    ) -> Result<Vec<CommittedEntry>, Error> {
        self.check_member(stream.member_id).await?;
        self.limit_unlinked_checkpoints().await?;
        let query = StreamQuery::Range { from_sequence, max_count };
        let read = |node: Node| async move {
            Ok((node.id, node.read_stream(stream, query, choice).await?))
        };
        let started_at = Instant::now();
        let mut pages = self.read_from_quorum(read, |(_, page)| !page.is_empty()).await?;
        let (origin, mut entries) = pages.pop().expect("a quorum has answered");
        // A slower page has beaten the probes, so the other nodes are no faster, as in an archive.
        if started_at.elapsed() < PROBED_PAGE_DURATION {
            self.inspect_stream_page(origin, &entries, expected_count, choice);
        }
        if choice == CertificateChoice::Earliest {
            self.confirm_receipt_times(origin, &mut entries, max_count).await;
            self.check_fork()?;
        }
        Ok(entries)
    }

    /// Lists the streams of a member in ascending order. The list has no proof, so it holds the IDs
    /// that more than `max_faulty` nodes of a quorum report.
    pub async fn list_streams(&self, member_id: MemberId) -> Result<Vec<StreamId>, Error> {
        self.check_member(member_id).await?;
        // Each honest node then waits until it has every acknowledged entry.
        Box::pin(self.fetch_highest_certificate(u64::MAX)).await?;
        let lists =
            self.collect_quorum_answers(|node| node.list_streams(member_id), |_| false).await?;
        let max_faulty = self.cluster().get_committee().quorums().max_faulty;
        let mut stream_ids: Vec<_> = lists.into_iter().flatten().collect();
        stream_ids.sort_unstable();
        let reports = stream_ids.chunk_by(PartialEq::eq);
        Ok(reports.filter(|equal| equal.len() > max_faulty).map(|equal| equal[0]).collect())
    }

    /// A mistyped `member_id` would otherwise look like a member without entries.
    pub(crate) async fn check_member(&self, member_id: MemberId) -> Result<(), Error> {
        let is_known = || {
            let epochs = self.cluster().get_epochs();
            (0..=epochs.current().epoch().0).rev().any(|epoch| {
                epochs
                    .get_committee(Epoch(epoch))
                    .is_ok_and(|it| it.get_member_key(member_id).is_ok())
            })
        };
        self.fetch_epochs_until(is_known).await?;
        is_known().then_some(()).ok_or(Error::UnknownMember(member_id))
    }
}

impl Node {
    pub async fn list_streams(
        mut self,
        member_id: MemberId,
    ) -> Result<BTreeSet<StreamId>, NodeError> {
        let freshness = Some(self.build_freshness(&self.client.get_trusted_checkpoint(), 0));
        let request = proto::ListStreamsRequest { freshness, member_id: member_id.0 };
        let stream_ids = self.send_list_streams(request).await?.stream_ids;
        Ok(stream_ids.into_iter().map(StreamId).collect())
    }

    /// Every entry of the result is proved. That there are no later ones is not.
    pub async fn read_stream(
        self,
        stream: StreamKey,
        query: StreamQuery,
        choice: CertificateChoice,
    ) -> Result<Vec<CommittedEntry>, NodeError> {
        Ok(self.read_stream_page(stream, query, choice, 0).await?.0)
    }

    /// With the head that the node claims, if the last entry is not on its disk or exceeds `max_payload_bytes`.
    pub async fn read_stream_page(
        mut self,
        stream: StreamKey,
        query: StreamQuery,
        choice: CertificateChoice,
        min_size: u64,
    ) -> Result<(Vec<CommittedEntry>, Option<StreamHead>), NodeError> {
        let (from_sequence, max_count) = match query {
            StreamQuery::Range { from_sequence, max_count } => (Some(from_sequence), max_count),
            StreamQuery::LastEntry => (None, 1),
        };
        let known = self.client.get_trusted_checkpoint();
        let request = proto::ReadStreamRequest {
            freshness: Some(self.build_freshness(&known, min_size)),
            member_id: stream.member_id.0,
            stream_id: stream.stream_id.0,
            from_sequence,
            max_count,
            with_earliest_certificates: choice == CertificateChoice::Earliest,
            accepts_head: true,
            requests_length: false,
            accepts_omitted_proof: known.can_link_later(),
            awaits_validated_blocks: self.awaits_validated_blocks,
            max_payload_bytes: self.max_payload_bytes.map(|bytes| bytes as u64),
        };
        let response = self.send_read_stream(request).await?;
        let min_size = min_size.max(known.checkpoint.size);
        let base = known.get_proof_base(response.omits_consistency_proof);
        if let Some(head) = response.head.filter(|_| from_sequence.is_none()) {
            if response.prefix.is_some() {
                self.verify_prefix(response.prefix, &base, min_size).await?;
            } else if self.client.is_pinned() {
                // Neither a certificate nor a quorum reveals the current limits.
                Box::pin(self.clone().fetch_epochs()).await?;
            }
            let last_leaf_hash = decode(&head.last_leaf_hash)?;
            return Ok((
                vec![],
                Some(StreamHead { next_sequence: head.next_sequence, last_leaf_hash }),
            ));
        }
        let certificate = self.verify_prefix(response.prefix, &base, min_size).await?;
        let mut entries = verify_runs(stream, response.runs, &response.range_proof, certificate)?;
        let mut remaining = &mut entries[..];
        for group in response.groups {
            let members =
                remaining.split_off_mut(..group.entry_count as usize).filter(|it| !it.is_empty());
            let members =
                members.ok_or_else(|| NodeError::from_violation("a group has no entries"))?;
            let certificate = self.verify_certificate(&group.certificate).await?;
            let leaves = members.iter().map(|entry| (entry.position.0, &entry.leaf_hash));
            let proof = verify_leaves(stream, leaves, &group.range_proof, certificate)?;
            members.iter_mut().for_each(|entry| entry.proof = proof.clone());
        }

        let is_requested_range = entries.len() as u64 <= max_count
            && from_sequence
                .zip(entries.first())
                .is_none_or(|(from, first)| first.sequence == from)
            && (entries.array_windows())
                .all(|[previous, next]| previous.get_next_head().next_sequence == next.sequence);
        if !is_requested_range {
            return Err(NodeError::from_violation(format!("the entries do not match {query:?}")));
        }
        Ok((entries, None))
    }
}

fn verify_runs(
    stream: StreamKey,
    runs: Vec<proto::EntryRun>,
    range_proof: &[u8],
    certificate: VerifiedCertificate,
) -> Result<Vec<CommittedEntry>, NodeError> {
    let mut leaves = Vec::new();
    for run in runs {
        for (index, entry) in run.entries.into_iter().enumerate() {
            let entry = Entry::try_from(entry)?;
            if (entry.member_id, entry.stream_id) != (stream.member_id, stream.stream_id) {
                return Err(NodeError::from_violation("an entry is of another stream"));
            }
            let position = run.first_position.saturating_add(index as u64);
            leaves.push((position, entry.compute_leaf_hash(), entry));
        }
    }
    if leaves.is_empty() {
        return Ok(Vec::new());
    }
    let hashes = leaves.iter().map(|(position, leaf_hash, _)| (*position, leaf_hash));
    let proof = verify_leaves(stream, hashes, range_proof, certificate)?;
    let entries = leaves.into_iter().map(|(position, leaf_hash, entry)| CommittedEntry {
        position: Position(position),
        sequence: entry.sequence,
        leaf_hash,
        payload: entry.payload,
        salt: SaltSource::Entry(entry.salt),
        proof: proof.clone(),
    });
    Ok(entries.collect())
}

fn verify_leaves<'leaf>(
    stream: StreamKey,
    leaves: impl Iterator<Item = (u64, &'leaf Digest)>,
    range_proof: &[u8],
    certificate: VerifiedCertificate,
) -> Result<Arc<StreamProof>, NodeError> {
    let runs = leaves.map(|(position, leaf_hash)| (position, std::slice::from_ref(leaf_hash)));
    let proof = RangeProof { hashes: decode_hashes(range_proof)? };
    let tree = proof.verify(Frontier::default(), runs, certificate.checkpoint())?;
    Ok(Arc::new(StreamProof { stream, tree, certificate }))
}
