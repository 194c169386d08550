//! The methods that read the ledger. Each proves its answer against one certificate.

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nuvale_api::encode_hashes;
use nuvale_api::proto::{self, leaf::Content};
use nuvale_storage::{CertifiedGroup, Leaf, LedgerReader, StorageError, StoredBlock};
use nuvale_types::encoding::{decode_prefix, encode};
use nuvale_types::merkle::{Subtree, SubtreeSource, prove_consistency, prove_inclusion};
use nuvale_types::{
    BatchHeader, ClientRole, Entry, Epoch, FormatVersion, Height, MemberId, Position, StreamHead,
    StreamId, StreamKey, VerifiedCertificate,
};
use tonic::Status;

use super::call::{Call, Read};

pub(super) const MAX_PAGE_BYTES: usize = 2 << 20;
const MAX_BLOCK_PAGE_BYTES: usize = 8 << 20;
/// For a caller that sets no limit. It leaves room for a last block below gRPC's default of 4 MiB.
const DEFAULT_BLOCK_PAGE_BYTES: usize = 2 << 20;
/// A page of more leaves is built in the read pool, even if it is in memory.
const MAX_BRIEF_PAGE_LEAVES: u64 = 8;
/// Two hashes for each level of the largest tree.
const MAX_PROOF_BYTES: usize = 4 << 10;
/// A page ends after this many searches for a certificate.
pub(super) const MAX_CERTIFIED_GROUPS: usize = 32;
/// Or after this long, because each search in archived history takes several round trips.
const MAX_CERTIFICATION_DURATION: Duration = Duration::from_secs(1);
const PROOF_WAIT_MS: u32 = 200;

/// The committed prefix against which a response is proved.
#[derive(Clone)]
pub(super) struct Prefix {
    pub size: u64,
    pub known_size: u64,
    /// Absent if the prefix is the client's own checkpoint.
    certificate: Option<VerifiedCertificate>,
}

impl Prefix {
    /// The ledger must have `known_size` leaves.
    pub fn from_newest_certificate(call: &Call, known_size: u64) -> Result<Self, Status> {
        let certificate = (call.served.ledger.get_certificate())
            .ok_or_else(|| Status::unavailable("the node has no certificate yet"))?;
        Ok(Self { size: certificate.checkpoint().size, known_size, certificate: Some(certificate) })
    }

    pub fn get_time_ms(&self) -> Option<u64> {
        self.certificate.as_ref().map(|certificate| certificate.header.timestamp_ms)
    }

    /// Proves the prefix from size 0 if that `is_allowed` and the hashes at `known_size` are archived.
    pub fn omit_archived_proof(
        &self,
        reader: LedgerReader<'_>,
        is_allowed: bool,
    ) -> Result<Self, StorageError> {
        let omits_proof = is_allowed
            && self.certificate.is_some()
            && !reader.can_extend_locally(self.known_size)?;
        Ok(Self { known_size: if omits_proof { 0 } else { self.known_size }, ..self.clone() })
    }

    pub fn prove_prefix(
        &self,
        reader: LedgerReader<'_>,
    ) -> Result<Option<proto::CertifiedPrefix>, StorageError> {
        let Some(certificate) = &self.certificate else { return Ok(None) };
        let proof = prove_consistency(&reader, self.known_size, self.size)?;
        Ok(Some(proto::CertifiedPrefix {
            certificate: encode(&**certificate).into(),
            consistency_proof: encode_hashes(&proof),
        }))
    }

    pub fn prove_runs(
        &self,
        reader: LedgerReader<'_>,
        runs: impl Iterator<Item = Range<u64>> + Clone,
    ) -> Result<Bytes, StorageError> {
        if runs.clone().all(|run| run.is_empty()) {
            return Ok(Bytes::new());
        }
        Ok(encode_hashes(&reader.prove_range(0..self.size, runs)?.hashes))
    }
}

async fn read_page<T: Send + 'static>(
    call: &Call,
    leaf_count: u64,
    page_bytes: usize,
    read: impl Read<T>,
) -> Result<T, Status> {
    let limits = call.served.membership.get_committee().configuration().limits;
    let max_bytes = leaf_count.saturating_mul(limits.max_entry_bytes.into());
    let max_bytes = MAX_PROOF_BYTES + page_bytes.min(max_bytes as usize);
    match leaf_count <= MAX_BRIEF_PAGE_LEAVES {
        true => call.read_briefly(max_bytes, read).await,
        false => call.read_ledger(max_bytes, read).await,
    }
}

fn convert_leaf(leaf: Leaf, omits_entries: bool) -> proto::Leaf {
    let content = match leaf {
        Leaf::Hash(hash) => Content::LeafHash(encode_hashes(&[hash])),
        Leaf::Entry(entry) if omits_entries => {
            Content::OmittedEntryHash(encode_hashes(&[entry.compute_leaf_hash()]))
        }
        Leaf::Entry(entry) => Content::Entry(entry.into()),
        Leaf::Configuration(record) => Content::ConfigurationRecord(encode(&record).into()),
    };
    proto::Leaf { content: Some(content) }
}

pub async fn read(call: Call, request: proto::ReadRequest) -> Result<proto::ReadResponse, Status> {
    let proto::ReadRequest { freshness, from_position, max_count, use_known_size, .. } = request;
    let (freshness, role) = (freshness.unwrap_or_default(), call.role);
    if request.awaits_validated_blocks {
        call.wait_for_validated_blocks(freshness).await?;
    }
    call.wait_for_size(freshness).await?;
    let known_size = freshness.known_size;
    let prefix = match use_known_size {
        true => Prefix { size: known_size, known_size, certificate: None },
        false => Prefix::from_newest_certificate(&call, known_size)?,
    };
    let start = from_position.min(prefix.size);
    let leaf_count = max_count.min(prefix.size - start);
    let visible_start = get_visible_start(&call);
    let page_bytes = call.limit_page_bytes(MAX_PAGE_BYTES);
    let response = read_page(&call, leaf_count, page_bytes, move |reader| {
        let is_visible =
            |member_id, position| Call::may_read(role, member_id) && position >= visible_start;
        let leaves = reader.read_leaves(start..start + leaf_count, page_bytes, is_visible)?;
        let run = start..start + leaves.len() as u64;
        let prefix = prefix.omit_archived_proof(reader, request.accepts_omitted_proof)?;
        Ok(proto::ReadResponse {
            omits_consistency_proof: prefix.known_size != known_size,
            prefix: prefix.prove_prefix(reader)?,
            range_proof: prefix.prove_runs(reader, std::iter::once(run))?,
            leaves: leaves.into_iter().map(|it| convert_leaf(it, request.omits_entries)).collect(),
        })
    })
    .await?;
    let entries =
        response.leaves.iter().filter(|leaf| matches!(leaf.content, Some(Content::Entry(_))));
    call.record_read("Read", None, start..start + response.leaves.len() as u64, entries.count());
    Ok(response)
}

/// C7: where an old ledger reused a member's ID, the earlier entries are another party's.
pub(super) fn get_visible_start(call: &Call) -> Position {
    match call.role {
        ClientRole::Member(member_id) => {
            call.served.ledger.get_epochs().get_member_start(member_id)
        }
        ClientRole::Auditor(_) | ClientRole::Operator(_) => Position(0),
    }
}

pub(super) fn authorize_member_read(call: &Call, member_id: u32) -> Result<MemberId, Status> {
    call.require(
        Call::may_read(call.role, MemberId(member_id)),
        "only the member and auditors may read its entries",
    )?;
    Ok(MemberId(member_id))
}

pub async fn read_stream(
    call: Call,
    request: proto::ReadStreamRequest,
) -> Result<proto::ReadStreamResponse, Status> {
    let stream = StreamKey {
        member_id: authorize_member_read(&call, request.member_id)?,
        stream_id: StreamId(request.stream_id),
    };
    let freshness = request.freshness.unwrap_or_default();
    if request.awaits_validated_blocks {
        call.wait_for_validated_blocks(freshness).await?;
    }
    call.wait_for_size(freshness).await?;
    if request.requests_length {
        return read_stream_length(call, stream, freshness.min_size).await;
    }
    let prefix = Prefix::from_newest_certificate(&call, freshness.known_size)?;
    let from_sequence = request.from_sequence;
    let max_count = if from_sequence.is_some() { request.max_count.max(1) } else { 1 };
    let page_bytes = call.limit_page_bytes(MAX_PAGE_BYTES);
    let visible_start = get_visible_start(&call);
    let max_payload_bytes = request.max_payload_bytes.unwrap_or(u64::MAX);
    let prove_page = move |reader: LedgerReader<'_>, prefix: &Prefix| {
        let mut entries =
            reader.read_stream(stream, from_sequence, max_count, page_bytes, prefix.size)?;
        let allowed_count = count_entries_within(&entries, max_payload_bytes);
        entries.truncate(allowed_count.max(1));
        let needs_head = allowed_count == 0 && from_sequence.is_none() && request.accepts_head;
        let omitted_entry =
            entries.pop_if(|(position, _)| needs_head && *position >= visible_start);
        let head = omitted_entry.map(|(_, entry)| proto::StreamHead {
            next_sequence: entry.sequence + 1,
            last_leaf_hash: encode_hashes(&[entry.compute_leaf_hash()]),
        });
        let groups = match request.with_earliest_certificates {
            true => certify_entries(reader, &mut entries)?,
            false => Vec::new(),
        };
        let runs = group_runs(&entries);
        let positions = (runs.iter())
            .map(|run| run.first_position..run.first_position + run.entries.len() as u64);
        let range_proof = prefix.prove_runs(reader, positions)?;
        Ok(proto::ReadStreamResponse {
            prefix: prefix.prove_prefix(reader)?,
            runs,
            range_proof,
            groups,
            head,
            length: None,
            omits_consistency_proof: prefix.known_size != freshness.known_size,
        })
    };
    // A head does not show whether its stream is of a former member with the same ID.
    let may_claim_head = request.accepts_head && visible_start == Position(0);
    let read = move |reader: LedgerReader<'_>| {
        let prefix = prefix.omit_archived_proof(reader, request.accepts_omitted_proof)?;
        if from_sequence.is_some() || !may_claim_head {
            return prove_page(reader, &prefix);
        }
        match prove_page(reader.without_archive(), &prefix) {
            // J7: no node can prove a head whose block is in a signed loss.
            Err(StorageError::MissingHistory | StorageError::DamagedBlock { .. }) => {
                let StreamHead { next_sequence, last_leaf_hash } =
                    reader.ledger().get_stream_head(stream);
                let last_leaf_hash = encode_hashes(&[last_leaf_hash]);
                let head = Some(proto::StreamHead { next_sequence, last_leaf_hash });
                Ok(proto::ReadStreamResponse { head, ..Default::default() })
            }
            result => result,
        }
    };
    let response = match request.with_earliest_certificates {
        true => call.read_ledger(page_bytes, read).await?,
        false => read_page(&call, max_count, page_bytes, read).await?,
    };
    call.require(
        response.runs.iter().all(|run| run.first_position >= visible_start.0),
        "these entries are of a former member with the same ID: use another stream",
    )?;
    call.record_runs("ReadStream", Some(stream.member_id), &response.runs);
    Ok(response)
}

/// C7: the length includes the entries of a former member with the same ID. The refusals of reads by
/// sequence number reveal their count too. Lengths below the member's start would reveal their positions.
async fn read_stream_length(
    call: Call,
    stream: StreamKey,
    size: u64,
) -> Result<proto::ReadStreamResponse, Status> {
    let size = size.max(get_visible_start(&call).0);
    let count_entries = move |reader: LedgerReader<'_>| reader.count_stream_entries(stream, size);
    let length = Some(call.read_ledger(size_of::<u64>(), count_entries).await?);
    Ok(proto::ReadStreamResponse { length, ..Default::default() })
}

fn count_entries_within(entries: &[(Position, Entry)], max_payload_bytes: u64) -> usize {
    let payload_lengths = entries.iter().map(|(_, entry)| entry.payload.len() as u64);
    let subtract_length = |remaining_bytes: &mut u64, length| {
        remaining_bytes.checked_sub(length).map(|bytes| *remaining_bytes = bytes)
    };
    payload_lengths.scan(max_payload_bytes, subtract_length).count()
}

/// Shortens `entries` to those that the result covers.
pub(super) fn certify_entries(
    reader: LedgerReader<'_>,
    entries: &mut Vec<(Position, Entry)>,
) -> Result<Vec<proto::CertifiedGroup>, StorageError> {
    let positions: Vec<_> = entries.iter().map(|(position, _)| *position).collect();
    let (mut groups, mut remaining) = (Vec::new(), &positions[..]);
    let deadline = Instant::now() + MAX_CERTIFICATION_DURATION;
    while !remaining.is_empty()
        && groups.len() < MAX_CERTIFIED_GROUPS
        && (groups.is_empty() || Instant::now() < deadline)
    {
        let CertifiedGroup { entry_count, certificate, size, first_header } =
            reader.certify_first_entries(remaining)?;
        let group = remaining.split_off(..entry_count).expect("the group is a prefix");
        let runs = group.chunk_by(|left, right| left.next() == *right);
        let proof =
            reader.prove_range(0..size, runs.map(|run| run[0].0..run[0].0 + run.len() as u64))?;
        // The parent of the first block may be in a gap of the history. The client then asks other nodes.
        let ancestors =
            reader.list_ancestor_headers(&certificate.header, &first_header).unwrap_or_default();
        groups.push(proto::CertifiedGroup {
            ancestor_headers: ancestors.iter().map(|header| encode(header).into()).collect(),
            entry_count: entry_count as u32,
            certificate: encode(&certificate).into(),
            range_proof: encode_hashes(&proof.hashes),
        });
    }
    entries.truncate(positions.len() - remaining.len());
    Ok(groups)
}

pub(super) fn group_runs(entries: &[(Position, Entry)]) -> Vec<proto::EntryRun> {
    let runs = entries.chunk_by(|(left, _), (right, _)| left.next() == *right);
    let convert_run = |run: &[(Position, Entry)]| proto::EntryRun {
        first_position: run[0].0.0,
        entries: run.iter().map(|(_, entry)| entry.clone().into()).collect(),
    };
    runs.map(convert_run).collect()
}

pub async fn list_streams(
    call: Call,
    request: proto::ListStreamsRequest,
) -> Result<proto::ListStreamsResponse, Status> {
    let member_id = authorize_member_read(&call, request.member_id)?;
    call.wait_for_size(request.freshness.unwrap_or_default()).await?;
    let stream_ids = call.served.ledger.list_streams(member_id);
    Ok(proto::ListStreamsResponse {
        stream_ids: stream_ids.into_iter().map(|stream_id| stream_id.0).collect(),
    })
}

async fn wait_for_proof_size(call: &Call, min_size: u64) -> Result<(), Status> {
    call.wait_for_size(proto::Freshness { known_size: 0, min_size, wait_ms: PROOF_WAIT_MS }).await
}

pub async fn get_consistency_proof(
    call: Call,
    request: proto::GetConsistencyProofRequest,
) -> Result<proto::GetProofResponse, Status> {
    let proto::GetConsistencyProofRequest { old_size, new_size } = request;
    if old_size > new_size {
        return Err(Status::invalid_argument(format!(
            "old_size {old_size} exceeds new_size {new_size}"
        )));
    }
    wait_for_proof_size(&call, new_size).await?;
    let proof = call
        .read_briefly(MAX_PROOF_BYTES, move |reader| prove_consistency(&reader, old_size, new_size))
        .await?;
    Ok(proto::GetProofResponse { hashes: encode_hashes(&proof), leaf_hash: Bytes::new() })
}

pub async fn get_inclusion_proof(
    call: Call,
    request: proto::GetInclusionProofRequest,
) -> Result<proto::GetProofResponse, Status> {
    let proto::GetInclusionProofRequest { position, size } = request;
    if position >= size {
        return Err(Status::invalid_argument(format!(
            "position {position} is not below size {size}"
        )));
    }
    wait_for_proof_size(&call, size).await?;
    call.read_briefly(MAX_PROOF_BYTES, move |reader| {
        let proof = prove_inclusion(&reader, position, size)?;
        let leaf_hash = reader.get_subtree_hash(Subtree { level: 0, index: position })?;
        Ok(proto::GetProofResponse {
            hashes: encode_hashes(&proof),
            leaf_hash: encode_hashes(&[leaf_hash]),
        })
    })
    .await
}

pub async fn read_blocks(
    call: Call,
    request: proto::ReadBlocksRequest,
) -> Result<proto::ReadBlocksResponse, Status> {
    call.require(matches!(call.role, ClientRole::Auditor(_)), "only an auditor may read blocks")?;
    let (epoch, from_height) = (Epoch(request.epoch), Height(request.from_height));
    let max_count = request.max_block_count.into();
    let max_bytes = if max_count == 0 { DEFAULT_BLOCK_PAGE_BYTES } else { MAX_BLOCK_PAGE_BYTES };
    let max_bytes = call.limit_page_bytes(max_bytes);
    let page = call
        .read_ledger(max_bytes, move |reader| {
            reader.ledger().read_limited_blocks(epoch, from_height, max_count, max_bytes)
        })
        .await?;
    if request.max_format_version < FormatVersion::LATEST.0.into() {
        page.blocks
            .iter()
            .try_for_each(|it| check_reader_version(it, request.max_format_version))?;
    }
    if let (Some(first), Some(last)) = (page.blocks.first(), page.blocks.last()) {
        // A header has the size after its block, and `prepared` is its nearest known ancestor.
        let positions =
            first.block.header.prepared.checkpoint.size..last.block.header.checkpoint.size;
        call.record_read("ReadBlocks", None, positions.clone(), positions.count());
    }
    let last_block = page.blocks.last().filter(|_| page.certificate.is_none());
    let certificate_before_loss = last_block
        .and_then(|it| call.served.ledger.find_certificate_before_loss(&it.block.header))
        .map(|certificate| encode(&certificate));
    let blocks = page.blocks.into_iter().map(|stored| proto::FullBlock {
        block: encode(&stored.block).into(),
        batches: stored.batches,
    });
    let certificate = page.certificate.map(|certificate| encode(&certificate)).unwrap_or_default();
    Ok(proto::ReadBlocksResponse {
        blocks: blocks.collect(),
        certificate: certificate.into(),
        certificate_before_loss: certificate_before_loss.unwrap_or_default().into(),
    })
}

/// C11: refuses a block that the caller would report as invalid, because its header shows no later version.
fn check_reader_version(stored: &StoredBlock, max_format_version: u32) -> Result<(), Status> {
    let decode_header = |batch: &Bytes| decode_prefix::<BatchHeader>(&mut &batch[..]).ok();
    let (header, batches) =
        (&stored.block.header, Vec::from_iter(stored.batches.iter().filter_map(decode_header)));
    let version = header.compute_reader_version(&batches);
    if version > header.format_version && u32::from(version.0) > max_format_version {
        return Err(Status::failed_precondition(format!(
            "block {} of epoch {} needs max_format_version {version}: upgrade the client",
            header.height, header.epoch
        )));
    }
    Ok(())
}
