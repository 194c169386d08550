//! The honest answers about envelopes, from a scan of the ledger.

use nuvale_api::encode_hashes;
use nuvale_api::proto::{self, select_entries_request::Selector};
use nuvale_types::encoding::encode;
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::fixtures::derive_host_key;
use nuvale_types::merkle::{Frontier, SubtreeSource};
use nuvale_types::{Digest, Entry, EntryCounts, MemberId, NodeId, Position};

use super::{MockCluster, MockLedger};

impl MockCluster {
    /// The node then states in each key lookup that a writer has requested a turn.
    pub fn set_turn_request_id(&self, node_index: usize, request_id: u64) {
        *self.nodes[node_index].turn_request_id.lock() = Some(request_id);
    }
}

impl MockLedger {
    fn iter_split_entries(&self) -> impl Iterator<Item = (u64, Entry)> {
        let format = self.chain.state.epochs().get_envelope_format();
        self.iter_entries().map(move |(position, entry)| {
            (position, format.split_envelope(Position(position), entry.clone().try_into().unwrap()))
        })
    }

    /// The answer has the entries for which `is_selected`, given their position and whether they match, is true.
    pub fn select_entries(
        &self,
        request: proto::SelectEntriesRequest,
        is_selected: impl Fn(u64, bool) -> bool,
    ) -> proto::SelectEntriesResponse {
        let is_match = |entry: &Entry| {
            entry.get_envelope().is_some_and(|fields| match request.selector.as_ref().unwrap() {
                Selector::RecipientId(id) => fields.has_recipient(MemberId(*id)),
                Selector::Reference(reference) => fields.reference == Some(reference),
            })
        };
        let positions = request.from_position..request.until_position;
        let selected = (self.iter_split_entries())
            .filter(|(position, entry)| {
                positions.contains(position) && is_selected(*position, is_match(entry))
            })
            .take(request.max_count as usize);
        if request.requests_count {
            return proto::SelectEntriesResponse {
                count: selected.count() as u64,
                ..Default::default()
            };
        }
        let build_run = |(first_position, entry): (u64, Entry)| proto::EntryRun {
            first_position,
            entries: vec![entry.into()],
        };
        let runs = Vec::from_iter(selected.take(self.page_length).map(build_run));
        let is_full = runs.len() == self.page_length.min(request.max_count as usize);
        let last_run = runs.last().filter(|_| is_full);
        proto::SelectEntriesResponse {
            prefix: self.certify_prefix(request.freshness),
            range_proof: self.prove_runs(0, runs.iter().map(|run| (run.first_position, 1))),
            end_position: last_run
                .map_or(positions.end.min(self.get_size()), |run| run.first_position + 1),
            groups: self.certify_selection(&request, &runs),
            runs,
            ..Default::default()
        }
    }

    /// For a ledger in which only `STREAM` has entries.
    pub fn sign_entry_counts(
        &self,
        request: proto::GetEntryCountsRequest,
        node_id: NodeId,
        is_selected: impl Fn(u64, bool) -> bool,
    ) -> proto::GetEntryCountsResponse {
        let (start, size) = (request.from_position, request.freshness.unwrap().min_size);
        let selection = proto::SelectEntriesRequest {
            selector: Some(Selector::RecipientId(request.member_id)),
            from_position: start,
            until_position: size,
            max_count: u64::MAX,
            requests_count: true,
            ..Default::default()
        };
        let received_count = self.select_entries(selection, is_selected).count;
        let end = Frontier::from_hashes(size, self.tree.get_range_hashes(0..size).unwrap())
            .unwrap()
            .compute_checkpoint();
        let counts = EntryCounts {
            member_id: MemberId(request.member_id),
            start,
            end,
            sent_count: size - start,
            received_count,
        };
        let signature =
            derive_host_key(node_id).sign(&counts.encode_signed_bytes(&self.get_committee()));
        let sent = vec![proto::SequenceRange { stream_id: 0, start, end: size }];
        proto::GetEntryCountsResponse {
            epoch: 0,
            sent,
            received_count,
            signature: encode(&signature).into(),
        }
    }

    /// For member 0.
    pub fn find_keys(&mut self, request: proto::FindKeysRequest) -> proto::FindKeysResponse {
        self.key_lookups.push(request.clone());
        let max_length = if request.is_length_exact { request.min_length } else { u64::MAX };
        let entries =
            Vec::from_iter(self.iter_split_entries().map(|(_, entry)| entry).filter(|entry| {
                (entry.member_id, entry.stream_id) == (MemberId(0), KEYED_STREAM_ID)
                    && entry.sequence < max_length
            }));
        let get_digest = |entry: &Entry| {
            Some(KeyDigest::compute(MemberId(0), entry.get_envelope()?.idempotency_key?).0)
        };
        let digests = Vec::from_iter(entries.iter().map(get_digest));
        let matches =
            (0..).zip(request.key_digests.as_chunks().0).filter_map(|(key_index, digest)| {
                let sequence = digests.iter().position(|it| *it == Some(*digest))? as u64;
                Some(proto::KeyMatch { key_index, sequence })
            });
        let last_leaf_hash =
            encode_hashes(&[entries.last().map_or(Digest::ZERO, Entry::compute_leaf_hash)]);
        let head = Some(proto::StreamHead { next_sequence: entries.len() as u64, last_leaf_hash });
        proto::FindKeysResponse { head, matches: matches.collect(), turn_request_id: None }
    }
}
