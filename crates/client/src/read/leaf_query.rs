//! Reads leaves by position.

use std::sync::Arc;

use nuvale_api::decode_hashes;
use nuvale_api::proto::{self, leaf::Content};
use nuvale_flow::get_queue_cost;
use nuvale_flow::limits::CATCH_UP_WAIT;
use nuvale_types::encoding::decode;
use nuvale_types::merkle::{Frontier, RangeProof};
use nuvale_types::{
    ClientRole, ConfigurationRecord, Digest, Entry, EnvelopeFormat, Position, VerifiedCertificate,
    VerifyError,
};

use super::page_length::is_short_page;
use super::query::{PageRequest, Query, VerifiedPage};
use crate::client::Node;
use crate::clock::read_time;
use crate::quorum::AnswerLength;
use crate::{Client, Error, NodeError, TrustedCheckpoint};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leaf {
    pub position: Position,
    pub leaf_hash: Digest,
    /// Present if the leaf is an entry that the client's key may see.
    pub entry: Option<Entry>,
    pub configuration_record: Option<Arc<ConfigurationRecord>>,
}

impl Leaf {
    fn is_hash_only(&self) -> bool {
        self.entry.is_none() && self.configuration_record.is_none()
    }
}

/// Consecutive leaves that are proved to be in the certificate's checkpoint.
#[derive(Clone, Debug)]
pub struct Page {
    pub leaves: Vec<Leaf>,
    pub certificate: VerifiedCertificate,
    /// Proves `leaves` from the empty frontier. It has no hashes if there is no leaf.
    pub range_proof: RangeProof,
}

/// Where a range ends that goes beyond the ledger.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LedgerEnd {
    /// At any node's certificate. It is only for pages without leaves, and for confirmations.
    AnyNode,
    /// At the highest certificate of a quorum.
    Quorum,
    /// Nowhere: the read waits for further leaves.
    Follow,
}

/// **Completeness.** Positions have no gaps, so a range proof shows that a page lacks no leaf. With
/// [`LedgerEnd::Quorum`], a range includes every entry that was acknowledged before its first page.
///
/// A bare hash does not show whose entry it is, so no proof tells a reader that it may not see the leaf.
/// Of `max_faulty + 1` nodes one is honest, and sends or marks every content that the reader may see (P3).
#[derive(Clone, Copy)]
pub(super) struct LeafQuery {
    pub min_size: u64,
    pub end: LedgerEnd,
}

impl LeafQuery {
    pub fn from_any_node(min_size: u64) -> Self {
        Self { min_size, end: LedgerEnd::AnyNode }
    }

    fn build_request(
        &self,
        node: &Node,
        known: &TrustedCheckpoint,
        PageRequest { start, max_count, .. }: PageRequest,
    ) -> proto::ReadRequest {
        let end = start.saturating_add(max_count).max(self.min_size);
        proto::ReadRequest {
            freshness: Some(node.build_freshness(known, self.min_size)),
            from_position: start,
            max_count,
            use_known_size: known.certificate.is_some()
                && max_count > 0
                && end <= known.checkpoint.size,
            awaits_validated_blocks: node.awaits_validated_blocks,
            accepts_omitted_proof: known.can_link_later(),
            omits_entries: false,
        }
    }

    /// Returns the page of `node` for the positions of `held_leaves`. The node sends its entries only
    /// if it marks one that `held_leaves` lack.
    async fn reread_page(&self, mut node: Node, held_leaves: &[Leaf]) -> Result<Page, NodeError> {
        let known = node.client.get_trusted_checkpoint();
        let range = PageRequest::new(held_leaves[0].position.0, held_leaves.len() as u64);
        let request =
            proto::ReadRequest { omits_entries: true, ..self.build_request(&node, &known, range) };
        let mut response = node.send_read(request).await?;
        for (leaf, held) in response.leaves.iter_mut().zip(held_leaves) {
            if let Some(Content::OmittedEntryHash(hash)) = &leaf.content {
                let is_same_leaf = decode::<Digest>(hash)? == held.leaf_hash;
                match held.entry.clone().filter(|_| is_same_leaf) {
                    Some(entry) => leaf.content = Some(Content::Entry(entry.into())),
                    None => return Box::pin(node.read_page(self, range)).await,
                }
            }
        }
        self.verify_page(&mut node, &known, range, (request, response)).await
    }
}

impl Query for LeafQuery {
    type Response = (proto::ReadRequest, proto::ReadResponse);
    type Page = Page;

    async fn prepare_request(&self, client: &Client, request: PageRequest) -> Result<(), Error> {
        // Without leaves, the page's certificate is the only result.
        let end = if request.max_count > 0 { request.range_end } else { u64::MAX };
        if self.end == LedgerEnd::Quorum
            && end > client.get_highest_checkpoint().size.max(self.min_size)
        {
            Box::pin(client.fetch_highest_certificate(end)).await?;
        }
        Ok(())
    }

    async fn fetch_response(
        &self,
        node: &mut Node,
        known: &TrustedCheckpoint,
        request: PageRequest,
    ) -> Result<Self::Response, NodeError> {
        let request = self.build_request(node, known, request);
        Ok((request, node.send_read(request).await?))
    }

    async fn verify_page(
        &self,
        node: &mut Node,
        known: &TrustedCheckpoint,
        _: PageRequest,
        (request, response): Self::Response,
    ) -> Result<Page, NodeError> {
        let result = node.verify_leaves(known, self.min_size, request, response).await;
        if request.use_known_size && matches!(result, Err(NodeError::Invalid(_))) {
            // Only the node's own certificate tells a fork from a faulty node.
            let request = proto::ReadRequest { max_count: 0, use_known_size: false, ..request };
            let probe = async {
                let response = node.send_read(request).await?;
                node.verify_leaves(known, self.min_size, request, response).await
            };
            if let Err(fork @ NodeError::Fork(_)) = Box::pin(probe).await {
                return Err(fork);
            }
        }
        result
    }

    async fn check_completeness(
        &self,
        client: &Client,
        _: PageRequest,
        verified: VerifiedPage<Page>,
    ) -> Result<Page, Error> {
        let VerifiedPage { mut page, origin, is_long_poll, .. } = verified;
        if is_long_poll {
            client.start_lag_check(origin);
        }
        if page.leaves.iter().any(Leaf::is_hash_only) {
            let query = &Self::from_any_node(page.certificate.checkpoint().size);
            let held_leaves = &page.leaves.clone();
            let read = |node| query.reread_page(node, held_leaves);
            client
                .confirm_with_other_nodes(origin, AnswerLength::Long, read, |_, other| {
                    merge_pages(&mut page, other)
                })
                .await?;
        }
        Ok(page)
    }

    fn iter_item_costs(page: &Page) -> impl ExactSizeIterator<Item = usize> {
        let entries = page.leaves.iter().map(|leaf| leaf.entry.as_ref());
        entries.map(|entry| entry.map_or(size_of::<Digest>(), |it| get_queue_cost(&it.payload)))
    }

    fn get_min_size(&self) -> u64 {
        self.min_size
    }

    fn get_committed_end(&self, client: &Client, range_end: u64) -> u64 {
        range_end.min(client.get_highest_checkpoint().size)
    }

    fn find_end(&self, page: &Page) -> Option<u64> {
        (self.end != LedgerEnd::Follow).then(|| page.certificate.checkpoint().size)
    }

    fn build_long_poll(&self, request: PageRequest) -> Option<Self> {
        let min_size = self.min_size.max(request.start.saturating_add(1));
        (self.end == LedgerEnd::Follow && request.max_count > 0)
            .then_some(Self { min_size, ..*self })
    }
}

/// Both pages start at one position. The result is the shorter, which both nodes have answered for.
fn merge_pages(page: &mut Page, mut other: Page) {
    if other.leaves.len() < page.leaves.len() {
        std::mem::swap(page, &mut other);
    }
    for (leaf, other) in page.leaves.iter_mut().zip(other.leaves) {
        if leaf.is_hash_only() && leaf.leaf_hash == other.leaf_hash {
            *leaf = other;
        }
    }
}

impl Node {
    pub async fn fetch_newest_certificate(self) -> Result<VerifiedCertificate, NodeError> {
        let page = self.read_page(&LeafQuery::from_any_node(0), PageRequest::new(0, 0)).await?;
        Ok(page.certificate)
    }

    async fn verify_leaves(
        &self,
        known: &TrustedCheckpoint,
        min_size: u64,
        request: proto::ReadRequest,
        response: proto::ReadResponse,
    ) -> Result<Page, NodeError> {
        let (from, max_count) = (Position(request.from_position), request.max_count);
        let certificate = match (response.prefix, &known.certificate) {
            (None, Some(certificate)) if request.use_known_size => certificate.clone(),
            (prefix, _) => {
                let base = known.get_proof_base(response.omits_consistency_proof);
                self.verify_prefix(prefix, &base, min_size.max(known.checkpoint.size)).await?
            }
        };
        if response.omits_consistency_proof {
            // A reachable archive shows a fork now. Otherwise the background task keeps asking.
            let new = certificate.clone().into();
            let proof = Box::pin(self.clone().get_consistency_proof(known, &new));
            tokio::time::timeout(CATCH_UP_WAIT, proof).await.ok();
            self.client.check_fork()?;
        }

        let available_count = certificate.checkpoint().size.saturating_sub(from.0).min(max_count);
        let leaf_count = response.leaves.len() as u64;
        if !(available_count.min(1)..=available_count).contains(&leaf_count) {
            return Err(NodeError::from_violation(format!(
                "the page has {leaf_count} leaves, and the range has {available_count}"
            )));
        }
        let is_auditor = matches!(self.client.find_role(), Some(ClientRole::Auditor(_)));
        let format = self.client.cluster().get_envelope_format();
        let leaves = (response.leaves.into_iter().enumerate())
            .map(|(index, leaf)| {
                decode_leaf(Position(from.0 + index as u64), leaf, is_auditor, format)
            })
            .collect::<Result<Vec<_>, _>>()?;
        let mut range_proof = RangeProof::default();
        if !leaves.is_empty() {
            let leaf_hashes: Vec<_> = leaves.iter().map(|leaf| leaf.leaf_hash).collect();
            range_proof.hashes = decode_hashes(&response.range_proof)?;
            let runs = [(from.0, &leaf_hashes[..])];
            range_proof.verify(Frontier::default(), runs, certificate.checkpoint())?;
        }
        let entries = leaves.iter().filter_map(|leaf| leaf.entry.as_ref());
        if leaf_count < available_count
            && is_short_page(leaves.len(), entries.map(|entry| entry.payload.len()).sum())
        {
            self.client.0.router.record_slow_node(self.id, read_time());
        }
        Ok(Page { leaves, certificate, range_proof })
    }
}

fn decode_leaf(
    position: Position,
    leaf: proto::Leaf,
    requires_content: bool,
    format: EnvelopeFormat,
) -> Result<Leaf, VerifyError> {
    let (leaf_hash, entry, configuration_record) = match leaf.content {
        Some(Content::LeafHash(hash)) if !requires_content => (decode(&hash)?, None, None),
        Some(Content::Entry(entry)) => {
            let entry = Entry::try_from(entry)?;
            (entry.compute_leaf_hash(), Some(format.split_envelope(position, entry)), None)
        }
        Some(Content::ConfigurationRecord(encoded)) => {
            let record: Arc<ConfigurationRecord> = decode(&encoded)?;
            (record.compute_leaf_hash(), None, Some(record))
        }
        _ => return Err(VerifyError::Malformed(format!("leaf {position} has no content"))),
    };
    Ok(Leaf { position, leaf_hash, entry, configuration_record })
}
