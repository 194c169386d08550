//! Reads the entries of a range of positions that have a recipient or a reference.

use std::ops::Range;

use nuvale_api::decode_hashes;
use nuvale_api::proto::{self, select_entries_request::Selector};
use nuvale_flow::get_queue_cost;
use nuvale_types::merkle::{Frontier, InclusionProver, RangeProof};
use nuvale_types::{
    ClientRole, Digest, Entry, MemberId, NodeId, Position, Receipt, VerifiedCertificate,
};

use super::entry_query::CertificateChoice;
use super::query::{PageRequest, Query, VerifiedPage};
use super::timeliness::verify_timeliness;
use super::times::require_size;
use crate::client::Node;
use crate::quorum::AnswerLength;
use crate::{Client, Error, NodeError, TrustedCheckpoint};

/// **Completeness.** A page proves that its entries match, and have distinct positions in its range. Of its
/// node and `max_faulty` others one is honest, and none counts more entries in that range.
#[derive(Clone)]
pub(super) struct SelectionQuery {
    pub selector: Selector,
    /// The ledger is known to have this size.
    pub min_size: u64,
    /// Whether the node holds the request until an entry matches.
    pub awaits_entry: bool,
}

pub(super) struct SelectedPage {
    pub receipts: Vec<Receipt>,
    /// The page has every matching entry from the request's start up to this position.
    pub end_position: u64,
    /// Whether that is the end of the node's ledger.
    pub is_at_tip: bool,
    pub origin: NodeId,
    pub certificate: VerifiedCertificate,
    /// Whether linked headers prove that no receipt has a much earlier certificate.
    pub is_timely: bool,
}

/// One proof for each of `leaves`, which ascend.
fn prove_leaves(
    leaves: &[(Position, Digest, Entry)],
    range_proof: &[u8],
    certificate: &VerifiedCertificate,
) -> Result<Vec<Vec<Digest>>, NodeError> {
    let (proof, checkpoint) =
        (RangeProof { hashes: decode_hashes(range_proof)? }, certificate.checkpoint());
    let runs = leaves.iter().map(|(position, hash, _)| (position.0, std::slice::from_ref(hash)));
    let tree = proof.verify(Frontier::default(), runs, checkpoint)?;
    let mut prover = InclusionProver::new(&tree, checkpoint.size);
    let prove_leaf = |(position, ..): &(Position, _, _)| {
        prover.prove_leaf(position.0).expect("the verified tree holds the entry's path")
    };
    Ok(leaves.iter().map(prove_leaf).collect())
}

/// Also returns [`SelectedPage::is_timely`]. A leaf without a group keeps `certificate`.
async fn build_receipts(
    node: &Node,
    leaves: Vec<(Position, Digest, Entry)>,
    range_proof: &[u8],
    certificate: &VerifiedCertificate,
    groups: &[proto::CertifiedGroup],
) -> Result<(Vec<Receipt>, bool), NodeError> {
    if leaves.is_empty() {
        return Ok((Vec::new(), true));
    }
    let proofs = prove_leaves(&leaves, range_proof, certificate)?.into_iter();
    let mut proofs = Vec::from_iter(proofs.map(|proof| (proof, certificate.as_shared().clone())));
    let (mut start, mut timely_count) = (0, 0);
    for group in groups {
        let indexes = start..start + group.entry_count as usize;
        let members = leaves.get(indexes.clone()).filter(|it| !it.is_empty());
        let members = members.ok_or_else(|| NodeError::from_violation("a group has no entries"))?;
        start = indexes.end;
        let Some(certificate) = node.verify_group_certificate(group).await? else { continue };
        let group_proofs = prove_leaves(members, &group.range_proof, &certificate)?;
        for (stored, proof) in proofs[indexes].iter_mut().zip(group_proofs) {
            *stored = (proof, certificate.as_shared().clone());
        }
        if verify_timeliness(&certificate.header, &group.ancestor_headers, members[0].0) {
            timely_count += members.len();
        }
    }
    let is_timely = timely_count == leaves.len();
    let receipts = leaves.into_iter().zip(proofs).map(
        |((position, _, entry), (inclusion_proof, certificate))| Receipt {
            position,
            entry,
            inclusion_proof,
            certificate,
        },
    );
    Ok((receipts.collect(), is_timely))
}

impl SelectionQuery {
    /// An entry that the nodes would not count must not make up for an omitted one.
    fn matches_entry(&self, role: Option<ClientRole>, entry: &Entry) -> bool {
        entry.get_envelope().is_some_and(|fields| match (&self.selector, role) {
            (Selector::RecipientId(id), _) => fields.has_recipient(MemberId(*id)),
            (Selector::Reference(reference), Some(ClientRole::Member(id))) => {
                fields.reference == Some(reference)
                    && (entry.member_id == id || fields.has_recipient(id))
            }
            (Selector::Reference(reference), _) => fields.reference == Some(reference),
        })
    }

    pub fn build_request(
        &self,
        node: &Node,
        known: &TrustedCheckpoint,
        request: PageRequest,
    ) -> proto::SelectEntriesRequest {
        let freshness = node.build_freshness(known, self.get_min_size());
        proto::SelectEntriesRequest {
            freshness: Some(proto::Freshness { min_size: self.min_size, ..freshness }),
            selector: Some(self.selector.clone()),
            from_position: request.start,
            until_position: request.range_end,
            max_count: request.max_count,
            awaits_entry: self.awaits_entry,
            accepts_omitted_proof: known.can_link_later(),
            with_earliest_certificates: true,
            ..Default::default()
        }
    }

    /// See [`Query::verify_page`].
    pub async fn verify_selection(
        &self,
        node: &Node,
        known: &TrustedCheckpoint,
        request: PageRequest,
        response: proto::SelectEntriesResponse,
    ) -> Result<SelectedPage, NodeError> {
        let base = known.get_proof_base(response.omits_consistency_proof);
        let min_size = self.min_size.max(known.checkpoint.size);
        let certificate = node.verify_prefix(response.prefix, &base, min_size).await?;
        let (checkpoint, end_position) = (certificate.checkpoint(), response.end_position);
        let (format, role) = (node.client.cluster().get_envelope_format(), node.client.find_role());
        let (mut leaves, mut unread) = (Vec::new(), request.start..end_position);
        for run in response.runs {
            for (index, entry) in run.entries.into_iter().enumerate() {
                let position = Position(run.first_position.saturating_add(index as u64));
                let entry = Entry::try_from(entry)?;
                let (leaf_hash, entry) =
                    (entry.compute_leaf_hash(), format.split_envelope(position, entry));
                if !unread.contains(&position.0) || !self.matches_entry(role, &entry) {
                    return Err(NodeError::from_violation(format!(
                        "the entry at position {position} was not requested"
                    )));
                }
                unread.start = position.0 + 1;
                leaves.push((position, leaf_hash, entry));
            }
        }
        let available_end = request.range_end.min(checkpoint.size);
        let ends_at_last_entry =
            !leaves.is_empty() && unread.is_empty() && end_position < available_end;
        if !(end_position == available_end || ends_at_last_entry)
            || leaves.len() as u64 > request.max_count
        {
            return Err(NodeError::from_violation(format!(
                "the page has {} entries and end_position {end_position}, expected up to {} and {available_end}",
                leaves.len(),
                request.max_count
            )));
        }
        let (receipts, is_timely) =
            build_receipts(node, leaves, &response.range_proof, &certificate, &response.groups)
                .await?;
        let is_at_tip = end_position == checkpoint.size;
        Ok(SelectedPage {
            receipts,
            end_position: end_position.max(request.start),
            is_at_tip,
            origin: node.id,
            certificate,
            is_timely,
        })
    }

    /// Keeps the origin of `page` from postdating its receipts. It may shorten the page.
    pub async fn confirm_times(
        &self,
        client: &Client,
        page: &mut SelectedPage,
    ) -> Result<(), Error> {
        if page.is_timely {
            return Ok(());
        }
        let positions = &Vec::from_iter(page.receipts.iter().map(|receipt| receipt.position));
        let (max_count, range_end) = (positions.len() as u64, positions[positions.len() - 1].0 + 1);
        let request = PageRequest { start: positions[0].0, max_count, range_end };
        let query = &Self { min_size: range_end, awaits_entry: false, ..self.clone() };
        let read_copy = |node: Node| async move {
            let mut receipts = node.read_page(query, request).await?.receipts;
            // Either node may have omitted an entry, which the check of completeness finds.
            let pairs = receipts.iter().zip(positions);
            receipts.truncate(pairs.take_while(|(receipt, it)| receipt.position == **it).count());
            Ok(receipts)
        };
        client.confirm_page_times(page.origin, &mut page.receipts, max_count, read_copy).await?;
        if page.receipts.len() < positions.len() {
            (page.end_position, page.is_at_tip) = (positions[page.receipts.len()].0, false);
        }
        Ok(client.check_fork()?)
    }

    async fn fetch_count(
        &self,
        mut node: Node,
        positions: Range<u64>,
        max_count: u64,
    ) -> Result<u64, NodeError> {
        let request = proto::SelectEntriesRequest {
            freshness: require_size(positions.end),
            selector: Some(self.selector.clone()),
            from_position: positions.start,
            until_position: positions.end,
            max_count,
            requests_count: true,
            ..Default::default()
        };
        Ok(node.send_select_entries(request).await?.count)
    }

    /// Whether `positions` have no more than `entry_count` matching entries, as `origin` claims.
    async fn confirm_count(
        &self,
        client: &Client,
        origin: NodeId,
        positions: Range<u64>,
        entry_count: u64,
    ) -> Result<bool, Error> {
        let fetch_count = |node| self.fetch_count(node, positions.clone(), entry_count + 1);
        let mut is_disputed = false;
        client
            .confirm_with_other_nodes(origin, AnswerLength::Short, fetch_count, |_, count| {
                is_disputed |= count > entry_count
            })
            .await?;
        Ok(!is_disputed || Box::pin(client.ask_until_agreement(fetch_count)).await? <= entry_count)
    }
}

impl Query for SelectionQuery {
    type Response = proto::SelectEntriesResponse;
    type Page = SelectedPage;

    async fn prepare_request(&self, _: &Client, _: PageRequest) -> Result<(), Error> {
        Ok(())
    }

    async fn fetch_response(
        &self,
        node: &mut Node,
        known: &TrustedCheckpoint,
        request: PageRequest,
    ) -> Result<Self::Response, NodeError> {
        let request = self.build_request(node, known, request);
        node.send_select_entries(request).await
    }

    async fn verify_page(
        &self,
        node: &mut Node,
        known: &TrustedCheckpoint,
        request: PageRequest,
        response: Self::Response,
    ) -> Result<SelectedPage, NodeError> {
        self.verify_selection(node, known, request, response).await
    }

    /// Replaces a page that omits an entry with one that covers no position.
    async fn check_completeness(
        &self,
        client: &Client,
        request: PageRequest,
        verified: VerifiedPage<SelectedPage>,
    ) -> Result<SelectedPage, Error> {
        let VerifiedPage { mut page, origin, .. } = verified;
        if self.awaits_entry {
            client.start_lag_check(origin);
        }
        let (positions, entry_count) =
            (request.start..page.end_position, page.receipts.len() as u64);
        // A page with every position of its range needs no confirmation.
        if positions.end - positions.start == entry_count
            || self.confirm_count(client, origin, positions.clone(), entry_count).await?
        {
            if !page.is_at_tip && page.end_position < request.range_end {
                let choice = CertificateChoice::Earliest;
                client.inspect_stream_page(origin, &page.receipts, request.max_count, choice);
            }
            Box::pin(self.confirm_times(client, &mut page)).await?;
            return Ok(page);
        }
        let error = NodeError::from_violation(format!(
            "the page omits an entry of positions {positions:?}"
        ));
        tracing::warn!(node_id = %origin, %error);
        client.record_failure(origin, &error);
        match client.is_pinned() {
            true => Err(client.build_timeout_error(origin, error)),
            false => Ok(SelectedPage {
                receipts: Vec::new(),
                end_position: request.start,
                is_at_tip: false,
                ..page
            }),
        }
    }

    fn iter_item_costs(page: &SelectedPage) -> impl ExactSizeIterator<Item = usize> {
        page.receipts.iter().map(|receipt| get_queue_cost(&receipt.entry.payload))
    }

    fn get_min_size(&self) -> u64 {
        if self.awaits_entry { u64::MAX } else { self.min_size }
    }
}
