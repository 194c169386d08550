//! Reads the entries of one stream by sequence number.

use std::sync::Arc;
use std::time::Duration;

use nuvale_api::{decode_hashes, proto};
use nuvale_flow::{SaltSource, StreamQuery, get_queue_cost};
use nuvale_types::merkle::{Frontier, RangeProof};
use nuvale_types::{
    Digest, Entry, EnvelopeFormat, Position, StreamKey, VerifiedCertificate, VerifyError,
};

use super::query::{PageRequest, Query, VerifiedPage};
use super::timeliness::verify_timeliness;
use crate::client::Node;
use crate::committed::StreamProof;
use crate::{Client, CommittedEntry, Error, NodeError, TrustedCheckpoint};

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

/// **Completeness.** Sequence numbers have no gaps, so a page proves that it lacks no entry up to its last.
/// An empty page comes from a quorum after its read barriers, so the stream had no acknowledged entry at the
/// page's start when the request began.
#[derive(Clone, Copy)]
pub(super) struct EntryQuery {
    pub stream: StreamKey,
    pub choice: CertificateChoice,
    /// Whether the ledger is known to have every requested entry, so that a short page is the node's choice.
    pub is_range_committed: bool,
}

fn build_range_query(request: PageRequest) -> StreamQuery {
    StreamQuery::Range { from_sequence: request.start, max_count: request.max_count }
}

impl Query for EntryQuery {
    type Response = proto::ReadStreamResponse;
    type Page = Vec<CommittedEntry>;

    async fn prepare_request(&self, client: &Client, _: PageRequest) -> Result<(), Error> {
        client.check_member(self.stream.member_id).await
    }

    async fn fetch_response(
        &self,
        node: &mut Node,
        known: &TrustedCheckpoint,
        request: PageRequest,
    ) -> Result<Self::Response, NodeError> {
        node.fetch_entries(known, 0, self.stream, build_range_query(request), self.choice).await
    }

    async fn verify_page(
        &self,
        node: &mut Node,
        known: &TrustedCheckpoint,
        request: PageRequest,
        response: Self::Response,
    ) -> Result<Self::Page, NodeError> {
        node.verify_entries(known, 0, self.stream, build_range_query(request), response).await
    }

    async fn check_completeness(
        &self,
        client: &Client,
        request: PageRequest,
        verified: VerifiedPage<Self::Page>,
    ) -> Result<Self::Page, Error> {
        let VerifiedPage { mut page, mut origin, started_at, .. } = verified;
        if page.is_empty() {
            let read =
                |node: Node| async move { Ok((node.id, node.read_page(self, request).await?)) };
            let pages = Box::pin(client.read_from_voters(read, |(_, page)| !page.is_empty())).await;
            (origin, page) = pages?.pop().expect("a quorum has answered");
        }
        // A slower page has beaten the probes, so the other nodes are no faster, as in an archive.
        if self.is_range_committed && started_at.elapsed() < PROBED_PAGE_DURATION {
            client.inspect_stream_page(origin, &page, request.max_count, self.choice);
        }
        if self.choice == CertificateChoice::Earliest {
            client.confirm_receipt_times(origin, &mut page, request.max_count).await?;
            client.check_fork()?;
        }
        Ok(page)
    }

    fn iter_item_costs(page: &Self::Page) -> impl ExactSizeIterator<Item = usize> {
        page.iter().map(|entry| get_queue_cost(&entry.payload))
    }

    fn get_committed_end(&self, _: &Client, range_end: u64) -> u64 {
        if self.is_range_committed { range_end } else { 0 }
    }
}

impl Node {
    /// Every entry of the result is proved. That there are no later ones is not.
    pub async fn read_stream(
        mut self,
        stream: StreamKey,
        query: StreamQuery,
        choice: CertificateChoice,
    ) -> Result<Vec<CommittedEntry>, NodeError> {
        let known = self.client.get_trusted_checkpoint();
        let response = self.fetch_entries(&known, 0, stream, query, choice).await?;
        if query == StreamQuery::LastEntry && response.head.is_some() {
            return self.verify_claimed_head(&known, 0, response).await.map(|_| Vec::new());
        }
        self.verify_entries(&known, 0, stream, query, response).await
    }

    /// For the last entry, the node may claim a head instead: if that entry is not on its disk, or exceeds
    /// `max_payload_bytes`.
    pub(super) async fn fetch_entries(
        &mut self,
        known: &TrustedCheckpoint,
        min_size: u64,
        stream: StreamKey,
        query: StreamQuery,
        choice: CertificateChoice,
    ) -> Result<proto::ReadStreamResponse, NodeError> {
        let request = proto::ReadStreamRequest {
            freshness: Some(self.build_freshness(known, min_size)),
            member_id: stream.member_id.0,
            stream_id: stream.stream_id.0,
            from_sequence: get_from_sequence(query),
            max_count: get_requested_count(query),
            with_earliest_certificates: choice == CertificateChoice::Earliest,
            accepts_head: true,
            requests_length: false,
            accepts_omitted_proof: known.can_link_later(),
            awaits_validated_blocks: self.awaits_validated_blocks,
            max_payload_bytes: self.max_payload_bytes.map(|bytes| bytes as u64),
        };
        self.send_read_stream(request).await
    }

    pub(super) async fn verify_entries(
        &self,
        known: &TrustedCheckpoint,
        min_size: u64,
        stream: StreamKey,
        query: StreamQuery,
        response: proto::ReadStreamResponse,
    ) -> Result<Vec<CommittedEntry>, NodeError> {
        let min_size = min_size.max(known.checkpoint.size);
        let base = known.get_proof_base(response.omits_consistency_proof);
        let certificate = self.verify_prefix(response.prefix, &base, min_size).await?;
        let format = self.client.cluster().get_envelope_format();
        let mut entries =
            verify_runs(stream, response.runs, &response.range_proof, certificate, format)?;
        let mut remaining = &mut entries[..];
        for group in response.groups {
            let members =
                remaining.split_off_mut(..group.entry_count as usize).filter(|it| !it.is_empty());
            let members =
                members.ok_or_else(|| NodeError::from_violation("a group has no entries"))?;
            let Some(certificate) = self.verify_group_certificate(&group).await? else { continue };
            let leaves = members.iter().map(|entry| (entry.position.0, &entry.leaf_hash));
            let is_timely = verify_timeliness(
                &certificate.header,
                &group.ancestor_headers,
                members[0].position,
            );
            let proof = verify_leaves(stream, leaves, &group.range_proof, certificate, format)?;
            let proof = Arc::new(StreamProof { is_timely, ..proof });
            members.iter_mut().for_each(|entry| entry.proof = proof.clone());
        }

        let is_requested_range = entries.len() as u64 <= get_requested_count(query)
            && get_from_sequence(query)
                .zip(entries.first())
                .is_none_or(|(from, first)| first.sequence == from)
            && (entries.array_windows())
                .all(|[previous, next]| previous.get_next_head().next_sequence == next.sequence);
        if !is_requested_range {
            return Err(NodeError::from_violation(format!("the entries do not match {query:?}")));
        }
        Ok(entries)
    }

    /// C6: returns `None` for a certificate of a dropped tail. The entries then keep the proof against the
    /// response's `prefix`, which shows that they are in the ledger.
    pub(super) async fn verify_group_certificate(
        &self,
        group: &proto::CertifiedGroup,
    ) -> Result<Option<VerifiedCertificate>, NodeError> {
        match self.client.cluster().get_certificate_cache().verify(&group.certificate) {
            Err(VerifyError::LostTail { .. }) => Ok(None),
            Err(VerifyError::UnknownEpoch(_)) => {
                self.verify_certificate(&group.certificate).await.map(Some)
            }
            result => Ok(Some(result?)),
        }
    }
}

fn get_from_sequence(query: StreamQuery) -> Option<u64> {
    match query {
        StreamQuery::Range { from_sequence, .. } => Some(from_sequence),
        StreamQuery::LastEntry => None,
    }
}

fn verify_runs(
    stream: StreamKey,
    runs: Vec<proto::EntryRun>,
    range_proof: &[u8],
    certificate: VerifiedCertificate,
    envelope_format: EnvelopeFormat,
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
    let proof = Arc::new(verify_leaves(stream, hashes, range_proof, certificate, envelope_format)?);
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
    envelope_format: EnvelopeFormat,
) -> Result<StreamProof, NodeError> {
    let runs = leaves.map(|(position, leaf_hash)| (position, std::slice::from_ref(leaf_hash)));
    let proof = RangeProof { hashes: decode_hashes(range_proof)? };
    let tree = proof.verify(Frontier::default(), runs, certificate.checkpoint())?;
    Ok(StreamProof { stream, tree, certificate, envelope_format, is_timely: false })
}
