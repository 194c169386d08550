//! Reads a member's own entries at positions that it knows, whatever their streams.

use std::sync::Arc;

use foldhash::HashMap;
use nuvale_api::{decode_hashes, proto};
use nuvale_flow::SaltSource;
use nuvale_types::merkle::{Frontier, RangeProof};
use nuvale_types::{Digest, Entry, MemberId, Position, StreamKey, VerifiedCertificate};

use super::entry_query::CertificateChoice;
use super::timeliness::verify_timeliness;
use crate::client::Node;
use crate::committed::StreamProof;
use crate::{Client, CommittedEntry, Error, NodeError};

type Leaf = (Position, Digest, Entry);

impl Client {
    /// Returns the entries at the first of `positions`, which ascend: at least one. Their certificates are timely.
    pub(crate) async fn read_own_entries(
        &self,
        member_id: MemberId,
        positions: &[Position],
    ) -> Result<Vec<CommittedEntry>, Error> {
        self.limit_unlinked_checkpoints().await?;
        let read = |node: Node| async move {
            Ok((node.id, node.read_own_entries(member_id, positions).await?))
        };
        let (origin, mut entries) = self.retry_on_free_node(read).await?;
        let requested_count = positions.len() as u64;
        self.inspect_stream_page(origin, &entries, requested_count, CertificateChoice::Earliest);
        if !entries.iter().all(|entry| entry.proof.is_timely) {
            let positions = &positions[..entries.len()];
            let read_copy = |node: Node| node.read_own_entries(member_id, positions);
            Box::pin(self.confirm_page_times(origin, &mut entries, requested_count, read_copy))
                .await?;
        }
        self.check_fork()?;
        Ok(entries)
    }
}

impl Node {
    async fn read_own_entries(
        mut self,
        member_id: MemberId,
        positions: &[Position],
    ) -> Result<Vec<CommittedEntry>, NodeError> {
        let known = self.client.get_trusted_checkpoint();
        let request = proto::SelectEntriesRequest {
            freshness: Some(self.build_freshness(&known, 0)),
            own_positions: positions.iter().map(|position| position.0).collect(),
            accepts_omitted_proof: known.can_link_later(),
            with_earliest_certificates: true,
            ..Default::default()
        };
        let response = self.send_select_entries(request).await?;
        let base = known.get_proof_base(response.omits_consistency_proof);
        let certificate = self.verify_prefix(response.prefix, &base, known.checkpoint.size).await?;
        let mut leaves = Vec::new();
        for run in response.runs {
            for (index, entry) in (0..).zip(run.entries) {
                let position = Position(run.first_position.saturating_add(index));
                let entry = Entry::try_from(entry)?;
                if positions.get(leaves.len()) != Some(&position) || entry.member_id != member_id {
                    return Err(NodeError::from_violation(format!(
                        "the entry at position {position} was not requested"
                    )));
                }
                leaves.push((position, entry.compute_leaf_hash(), entry));
            }
        }
        leaves.first().ok_or_else(|| NodeError::from_violation("the page has no entry"))?;
        let mut entries =
            self.prove_entries(&leaves, &response.range_proof, &certificate, false)?;
        let mut start = 0;
        for group in &response.groups {
            let indexes = start..start + group.entry_count as usize;
            let members = leaves.get(indexes.clone()).filter(|it| !it.is_empty());
            let members =
                members.ok_or_else(|| NodeError::from_violation("a group has no entries"))?;
            start = indexes.end;
            let Some(certificate) = self.verify_group_certificate(group).await? else { continue };
            let is_timely =
                verify_timeliness(&certificate.header, &group.ancestor_headers, members[0].0);
            let proved =
                self.prove_entries(members, &group.range_proof, &certificate, is_timely)?;
            entries[indexes].clone_from_slice(&proved);
        }
        Ok(entries)
    }

    fn prove_entries(
        &self,
        leaves: &[Leaf],
        range_proof: &[u8],
        certificate: &VerifiedCertificate,
        is_timely: bool,
    ) -> Result<Vec<CommittedEntry>, NodeError> {
        let runs =
            leaves.iter().map(|(position, hash, _)| (position.0, std::slice::from_ref(hash)));
        let proof = RangeProof { hashes: decode_hashes(range_proof)? };
        let tree = proof.verify(Frontier::default(), runs, certificate.checkpoint())?;
        let (envelope_format, mut proofs) =
            (self.client.cluster().get_envelope_format(), HashMap::default());
        let build_entry = |(position, leaf_hash, entry): &Leaf| {
            let stream = StreamKey { member_id: entry.member_id, stream_id: entry.stream_id };
            let proof = proofs.entry(stream).or_insert_with(|| {
                let (tree, certificate) = (tree.clone(), certificate.clone());
                Arc::new(StreamProof { stream, tree, certificate, envelope_format, is_timely })
            });
            CommittedEntry {
                position: *position,
                sequence: entry.sequence,
                leaf_hash: *leaf_hash,
                payload: entry.payload.clone(),
                salt: SaltSource::Entry(entry.salt),
                proof: proof.clone(),
            }
        };
        Ok(leaves.iter().map(build_entry).collect())
    }
}
