//! A ledger that commits each submission at once, and the honest answers about it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use nuvale_api::{encode_hashes, proto};
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_types::encoding::{decode, encode};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::fixtures::sign_configuration_record;
use nuvale_types::merkle::{PartialTree, RangeProof, prove_consistency};
use nuvale_types::{
    Batch, Block, Certificate, Committee, Configuration, ControlRecord, Entry, Header, StreamKey,
    Submission,
};
use proto::leaf::Content;

/// Small, so that tests cross page boundaries.
const PAGE_LENGTH: usize = 7;

#[derive(Clone)]
pub struct MockLedger {
    pub chain: ChainBuilder,
    pub tree: PartialTree,
    pub page_length: usize,
    /// Whether the answer to a request has only the newest certificate.
    pub postdates_selection: fn(&proto::SelectEntriesRequest) -> bool,
    /// Each of this many submissions on their stream's head is preceded by an entry of another process.
    pub competing_entry_count: usize,
    /// The payloads of the submissions that were not on their stream's head.
    pub skipped_bytes: usize,
    pub key_lookups: Vec<proto::FindKeysRequest>,
    /// Another process commits the last of these, unless its key is used, before each submission with a read version.
    pub redelivered_entries: Vec<Bytes>,
    /// The uses of keys below it have passed the retention period.
    pub expired_size: u64,
    pub key_conflict_count: usize,
    pub own_entry_read_count: usize,
    pub(super) key_uses: HashMap<KeyDigest, Vec<u64>>,
    leaves: Vec<Content>,
    /// Of each submission, with the size that it commits.
    certificates: Vec<(u64, Bytes)>,
    /// Those of epoch 0, from height 1.
    blocks: Vec<proto::FullBlock>,
}

impl MockLedger {
    pub fn new(genesis: &Committee) -> Self {
        let (chain, tree) = (ChainBuilder::new(genesis.clone()), PartialTree::default());
        let mut ledger = Self {
            chain,
            tree,
            page_length: PAGE_LENGTH,
            postdates_selection: |_| false,
            competing_entry_count: 0,
            skipped_bytes: 0,
            key_lookups: Vec::new(),
            redelivered_entries: Vec::new(),
            expired_size: 0,
            key_conflict_count: 0,
            own_entry_read_count: 0,
            key_uses: HashMap::new(),
            leaves: Vec::new(),
            certificates: Vec::new(),
            blocks: Vec::new(),
        };
        ledger.commit_block(Vec::new());
        ledger
    }

    fn commit_block(&mut self, batches: Vec<Arc<Batch>>) {
        let full_block = self.chain.commit_batches(batches).blocks[0].full_block.clone();
        let batches = full_block.batches.iter().map(|batch| batch.encoded().clone()).collect();
        self.blocks.push(proto::FullBlock { block: encode(&full_block.block).into(), batches });
    }

    pub fn commit_recent_block(&mut self) {
        self.chain.timestamp_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        self.commit_block(Vec::new());
    }

    /// Returns the encoded proof.
    pub fn commit_nonce(&mut self, nonce: nuvale_types::Digest) -> Bytes {
        use nuvale_types::fixtures::derive_host_key;
        use nuvale_types::{BatchHeader, CommitProof, ControlRecord, NodeId};
        let (committee, origin, nonces) = (self.get_committee(), NodeId(0), vec![nonce]);
        let record =
            CommitProof::sign_record(&committee, origin, &nonces, &derive_host_key(origin));
        let (epoch, control_records) = (committee.epoch(), vec![ControlRecord::Rejoin(record)]);
        let header = BatchHeader { epoch, origin, nonce: 0, control_records };
        self.commit_block(vec![Batch::new(header, Vec::new()).into()]);
        let block = nuvale_types::encoding::decode(&self.blocks.last().unwrap().block).unwrap();
        self.commit_recent_block();
        let certificate = self.chain.state.certificate().unwrap().as_shared().clone();
        let later_headers = vec![certificate.header];
        encode(&CommitProof { nonces, record, block, later_headers, certificate }).into()
    }

    pub fn read_blocks(&self, request: proto::ReadBlocksRequest) -> proto::ReadBlocksResponse {
        let blocks = self.blocks.iter().skip(request.from_height as usize - 1);
        let blocks = blocks.take(request.max_block_count as usize).cloned().collect();
        proto::ReadBlocksResponse { blocks, ..Default::default() }
    }

    pub fn get_committee(&self) -> Arc<Committee> {
        self.chain.state.committee().clone()
    }

    pub fn get_size(&self) -> u64 {
        self.leaves.len() as u64
    }

    pub fn get_payloads(&self) -> Vec<Bytes> {
        self.iter_entries().map(|(_, entry)| entry.payload.clone()).collect()
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (u64, &proto::Entry)> {
        (0..).zip(&self.leaves).filter_map(|(position, leaf)| match leaf {
            Content::Entry(entry) => Some((position, entry)),
            _ => None,
        })
    }

    /// Returns the first position.
    pub fn commit_submission(
        &mut self,
        submission: &Submission,
    ) -> Result<u64, proto::RefusalReason> {
        let get_head = |ledger: &Self| ledger.chain.state.streams().get_head(submission.stream());
        if self.competing_entry_count > 0 && submission.header().previous == get_head(self) {
            let remaining_count = std::mem::take(&mut self.competing_entry_count) - 1;
            self.commit_entries(submission.stream(), &["competing".into()]);
            self.competing_entry_count = remaining_count;
        }
        let head = get_head(self);
        if submission.header().previous != head {
            self.skipped_bytes += submission.iter_payloads().map(|it| it.len()).sum::<usize>();
        }
        if submission.first_sequence() < head.next_sequence {
            return Err(proto::RefusalReason::SequenceUsed);
        }
        if submission.header().previous != head {
            return Err(proto::RefusalReason::OutOfOrder);
        }
        self.check_keys(submission)?;
        self.record_key_uses(submission);
        submission.clone().verify(&self.get_committee()).expect("the client signs correctly");
        let first_position = self.get_size();
        self.commit_block(vec![self.chain.build_batch(vec![submission.clone()], Vec::new())]);
        self.tree.push_leaves(submission.leaf_hashes());
        self.leaves.extend(submission.iter_entries().map(Entry::into).map(Content::Entry));
        self.certificates.push((self.get_size(), self.encode_certificate()));
        Ok(first_position)
    }

    pub fn commit_entries(&mut self, stream: StreamKey, payloads: &[Bytes]) {
        self.commit_submission(&self.chain.sign_next_submission(stream, payloads)).unwrap();
    }

    pub fn change_configuration(&mut self, configuration: Configuration) {
        let record = Arc::new(sign_configuration_record(&self.get_committee(), configuration));
        self.tree.push_leaves(&[record.compute_leaf_hash()]);
        self.leaves.push(Content::ConfigurationRecord(encode(&record).into()));
        let batch = self.chain.build_batch(Vec::new(), vec![ControlRecord::Configuration(record)]);
        self.chain.commit_batches(vec![batch]);
    }

    /// `run` has one entry.
    fn certify_run(&self, run: &proto::EntryRun) -> proto::CertifiedGroup {
        let position = run.first_position;
        let (size, certificate) =
            self.certificates.iter().find(|it| it.0 > position).unwrap().clone();
        let proof = RangeProof::prove(&self.tree, 0..size, std::iter::once(position..position + 1));
        let range_proof = encode_hashes(&proof.unwrap().hashes);
        proto::CertifiedGroup {
            entry_count: 1,
            certificate,
            range_proof,
            ancestor_headers: Vec::new(),
        }
    }

    /// Each group has the header before its entry's block, if that is of epoch 0.
    pub fn certify_selection(
        &self,
        request: &proto::SelectEntriesRequest,
        runs: &[proto::EntryRun],
    ) -> Vec<proto::CertifiedGroup> {
        if !request.with_earliest_certificates || (self.postdates_selection)(request) {
            return Vec::new();
        }
        let certify_run = |run| {
            let group = self.certify_run(run);
            let header = decode::<Certificate>(&group.certificate).unwrap().header;
            let parent = self.find_header(header.height.0 - 1).map(|it| encode(&it).into());
            proto::CertifiedGroup { ancestor_headers: Vec::from_iter(parent), ..group }
        };
        runs.iter().map(certify_run).collect()
    }

    /// Of epoch 0.
    pub fn find_header(&self, height: u64) -> Option<Header> {
        let block = self.blocks.get((height as usize).checked_sub(1)?)?;
        Some(decode::<Block>(&block.block).unwrap().header)
    }

    pub fn encode_certificate(&self) -> Bytes {
        encode(self.chain.state.certificate().unwrap().as_shared()).into()
    }

    /// Proves the runs, each a first position and a length, from the frontier at `old_size`.
    pub fn prove_runs(&self, old_size: u64, runs: impl IntoIterator<Item = (u64, u64)>) -> Bytes {
        let runs = runs.into_iter().map(|(position, length)| position..position + length);
        let proof = RangeProof::prove(&self.tree, old_size..self.get_size(), runs).unwrap();
        encode_hashes(&proof.hashes)
    }

    pub fn certify_prefix(
        &self,
        freshness: Option<proto::Freshness>,
    ) -> Option<proto::CertifiedPrefix> {
        let size = self.get_size();
        let proof = prove_consistency(&self.tree, freshness?.known_size.min(size), size).unwrap();
        let (certificate, consistency_proof) = (self.encode_certificate(), encode_hashes(&proof));
        Some(proto::CertifiedPrefix { certificate, consistency_proof })
    }

    pub fn read(&self, request: proto::ReadRequest) -> proto::ReadResponse {
        let leaves: Vec<_> = (self.leaves.iter().skip(request.from_position as usize))
            .take(self.page_length.min(request.max_count as usize))
            .map(|content| proto::Leaf { content: Some(content.clone()) })
            .collect();
        let run = (!leaves.is_empty()).then_some((request.from_position, leaves.len() as u64));
        // A stale ledger cannot prove against `known_size`, so it answers with its own certificate.
        if request.use_known_size && request.freshness.unwrap().known_size <= self.get_size() {
            let (start, count) = run.unwrap();
            let sizes = 0..request.freshness.unwrap().known_size;
            let proof = RangeProof::prove(&self.tree, sizes, std::iter::once(start..start + count));
            let range_proof = encode_hashes(&proof.unwrap().hashes);
            return proto::ReadResponse { prefix: None, leaves, range_proof, ..Default::default() };
        }
        let range_proof = self.prove_runs(0, run);
        proto::ReadResponse {
            prefix: self.certify_prefix(request.freshness),
            leaves,
            range_proof,
            ..Default::default()
        }
    }

    /// The page is one group under the newest certificate.
    pub fn read_stream_with_ancestors(
        &self,
        request: proto::ReadStreamRequest,
        ancestors: &[Header],
    ) -> proto::ReadStreamResponse {
        let mut response = self.read_stream(request);
        if !response.groups.is_empty() {
            response.groups = vec![proto::CertifiedGroup {
                entry_count: response.runs.len() as u32,
                certificate: self.encode_certificate(),
                range_proof: response.range_proof.clone(),
                ancestor_headers: ancestors.iter().map(|header| encode(header).into()).collect(),
            }];
        }
        response
    }

    pub fn read_stream(&self, request: proto::ReadStreamRequest) -> proto::ReadStreamResponse {
        let stream = (request.member_id, request.stream_id);
        let is_requested = |entry: &proto::Entry| (entry.member_id, entry.stream_id) == stream;
        let entries: Vec<_> =
            self.iter_entries().filter(|(_, entry)| is_requested(entry)).collect();
        if request.requests_length {
            let size = request.freshness.unwrap().min_size;
            let length = Some(entries.partition_point(|(position, _)| *position < size) as u64);
            return proto::ReadStreamResponse { length, ..Default::default() };
        }
        if let (None, Some((_, last))) = (request.from_sequence, entries.last())
            && request.max_payload_bytes.is_some_and(|limit| last.payload.len() as u64 > limit)
        {
            let leaf_hash =
                nuvale_types::Entry::try_from((*last).clone()).unwrap().compute_leaf_hash();
            let last_leaf_hash = encode_hashes(&[leaf_hash]);
            let head = Some(proto::StreamHead { next_sequence: last.sequence + 1, last_leaf_hash });
            return proto::ReadStreamResponse { head, ..Default::default() };
        }
        let from =
            request.from_sequence.map_or(entries.len().saturating_sub(1), |from| from as usize);
        let max_bytes = request.max_payload_bytes;
        let mut page_bytes = 0;
        let runs: Vec<_> = (entries.into_iter().skip(from))
            .take_while(|(_, entry)| {
                let is_first = page_bytes == 0;
                page_bytes += entry.payload.len() as u64;
                is_first || max_bytes.is_none_or(|max_bytes| page_bytes <= max_bytes)
            })
            .take(self.page_length.min(request.max_count as usize))
            .map(|(first_position, entry)| proto::EntryRun {
                first_position,
                entries: vec![entry.clone()],
            })
            .collect();
        let range_proof = self.prove_runs(0, runs.iter().map(|run| (run.first_position, 1)));
        let certify_run = |run| self.certify_run(run);
        let groups = runs.iter().filter(|_| request.with_earliest_certificates).map(certify_run);
        proto::ReadStreamResponse {
            groups: groups.collect(),
            prefix: self.certify_prefix(request.freshness),
            runs,
            range_proof,
            ..Default::default()
        }
    }
}
