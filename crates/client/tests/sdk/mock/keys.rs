//! Idempotency keys from format version 3 on: the rules for submissions, and honest and false lookups.

use bytes::Bytes;
use nuvale_api::proto::{self, RefusalReason};
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::fixtures::{build_configuration, derive_member_key};
use nuvale_types::{
    Configuration, FormatVersion, KeyedStreams, ReadVersion, Salt, StreamKey, Submission,
    SubmissionHeader,
};

use super::{Behavior, MockCluster, MockLedger, STREAM};

/// Each has its own keyed writer.
pub const KEYED_VERSIONS: [FormatVersion; 2] = [FormatVersion::V2, FormatVersion::V3];

impl MockCluster {
    pub async fn start_with_version(format_version: FormatVersion, node_count: u16) -> Self {
        Self::start_from(Configuration { format_version, ..build_configuration(node_count, 2) })
            .await
    }
}

impl MockLedger {
    /// As another process of member 0 does. It checks no key.
    pub fn commit_keyed_entries(&mut self, payloads: &[Bytes]) {
        match self.get_committee().find_keyed_streams() {
            Some(_) => self.commit_on_keyed_stream(KeyedStreams::COUNT - 1, payloads),
            None => {
                self.commit_entries(StreamKey { stream_id: KEYED_STREAM_ID, ..STREAM }, payloads)
            }
        }
    }

    pub fn commit_on_keyed_stream(&mut self, stream_index: u32, payloads: &[Bytes]) {
        let committee = self.get_committee();
        let stream_id = committee.find_keyed_streams().unwrap().get_stream_id(stream_index);
        let stream = StreamKey { stream_id, ..STREAM };
        let previous = self.chain.state.streams().get_head(stream);
        let header = SubmissionHeader { stream, previous, salt: Salt([7; 16]) };
        let version =
            ReadVersion { genesis_digest: committee.genesis_block().digest, size: self.get_size() };
        let key = derive_member_key(STREAM.member_id);
        let submission =
            Submission::sign_keyed(committee.ledger_id(), header, version, payloads, &key);
        self.commit_submission(&submission.unwrap()).unwrap();
    }

    /// Returns whether `submission`, which continues its stream, has keys that allow its commit.
    pub(super) fn check_keys(&mut self, submission: &Submission) -> Result<(), RefusalReason> {
        let committee = self.get_committee();
        let Some(version) = submission.read_version() else {
            let is_outdated = committee.find_keyed_streams().is_some()
                && submission.stream().stream_id == KEYED_STREAM_ID;
            return if is_outdated { Err(RefusalReason::WrongEpoch) } else { Ok(()) };
        };
        if version.genesis_digest != committee.genesis_block().digest {
            return Err(RefusalReason::WrongEpoch);
        }
        if let Some(stored) = self.redelivered_entries.pop() {
            let others = std::mem::take(&mut self.redelivered_entries);
            if self.list_key_uses(self.compute_key_digest(&stored)).is_empty() {
                self.commit_keyed_entries(&[stored]);
            }
            self.redelivered_entries = others;
        }
        let has_conflict =
            |digest: &KeyDigest| self.list_key_uses(*digest).last() >= Some(&version.size);
        if submission.key_digests().iter().any(has_conflict) {
            self.key_conflict_count += 1;
            return Err(RefusalReason::KeyConflict);
        }
        Ok(())
    }

    fn compute_key_digest(&self, stored: &[u8]) -> KeyDigest {
        let key = self.get_committee().parse_envelope(stored).unwrap().idempotency_key.unwrap();
        KeyDigest::compute(STREAM.member_id, key)
    }

    /// Call it before the leaves are added.
    pub(super) fn record_key_uses(&mut self, submission: &Submission) {
        if submission.read_version().is_some() || submission.stream().stream_id == KEYED_STREAM_ID {
            let committee = self.get_committee();
            for (position, stored) in (self.get_size()..).zip(submission.iter_payloads()) {
                if committee.parse_envelope(stored).is_some() {
                    let digest = self.compute_key_digest(stored);
                    self.key_uses.entry(digest).or_default().push(position);
                }
            }
        }
    }

    fn list_key_uses(&self, digest: KeyDigest) -> &[u64] {
        self.key_uses.get(&digest).map_or(&[], Vec::as_slice)
    }

    pub fn look_up_keys(
        &self,
        request: proto::LookUpKeysRequest,
        behavior: &Behavior,
    ) -> proto::LookUpKeysResponse {
        let committee = self.get_committee();
        if committee.genesis_block().digest.0[..] != request.genesis_digest {
            let other_epoch = Some(committee.epoch().0);
            return proto::LookUpKeysResponse { other_epoch, ..Default::default() };
        }
        let size = match behavior {
            Behavior::OutdateKeys => request.min_size,
            Behavior::InflateKeySize => self.get_size() + 1000,
            _ => self.get_size(),
        };
        let mut response = proto::LookUpKeysResponse { size, ..Default::default() };
        for (key_index, digest) in (0..).zip(request.key_digests.as_chunks().0) {
            let mut uses =
                self.list_key_uses(KeyDigest(*digest)).iter().copied().filter(|it| *it < size);
            let position = match behavior {
                Behavior::HideKeys | Behavior::InflateKeySize | Behavior::ServeWithOmissions(_) => {
                    None
                }
                Behavior::InventKeyUses => size.checked_sub(1),
                Behavior::NameFirstKeyUses => uses.next(),
                _ => uses.next_back().filter(|position| *position >= self.expired_size),
            };
            match behavior {
                Behavior::LackKeyIndex => response.unknown_key_indexes.push(key_index),
                _ => response
                    .last_uses
                    .extend(position.map(|position| proto::KeyUse { key_index, position })),
            }
        }
        response
    }

    pub fn read_own_entries(
        &self,
        request: proto::SelectEntriesRequest,
    ) -> proto::SelectEntriesResponse {
        let entries =
            self.iter_entries().filter(|(it, _)| request.own_positions.binary_search(it).is_ok());
        let build_run = |(first_position, entry): (u64, &proto::Entry)| proto::EntryRun {
            first_position,
            entries: vec![entry.clone()],
        };
        let runs = Vec::from_iter(entries.take(self.page_length).map(build_run));
        proto::SelectEntriesResponse {
            prefix: self.certify_prefix(request.freshness),
            range_proof: self.prove_runs(0, runs.iter().map(|run| (run.first_position, 1))),
            groups: self.certify_selection(&request, &runs),
            runs,
            ..Default::default()
        }
    }
}
