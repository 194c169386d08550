//! Lookups by stream: single pages of receipts, and the streams of a member.

use std::collections::BTreeSet;

use nuvale_api::proto;
use nuvale_types::{ClientRole, MemberId, Position, Receipt, StreamId, StreamKey};

use super::entry_query::{CertificateChoice, EntryQuery};
use super::query::PageRequest;
use crate::client::Node;
use crate::{Client, CommittedEntry, Error, NodeError};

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
        let query = EntryQuery { stream, choice, is_range_committed: false };
        self.read_page(&query, PageRequest::new(from_sequence, max_count)).await
    }

    /// C7: the position below which entries with this client's member ID are a former member's.
    pub(crate) fn get_visible_start(&self) -> Position {
        match self.find_role() {
            Some(ClientRole::Member(id)) => self.cluster().get_epochs().get_member_start(id),
            _ => Position(0),
        }
    }

    /// This member's streams according to the node that serves `stream_id`, which may lie.
    pub async fn list_claimed_streams(
        &self,
        stream_id: StreamId,
    ) -> Result<BTreeSet<StreamId>, Error> {
        let member_id = self.get_member_id().await?;
        self.retry_for_stream(stream_id, |node| node.list_streams(member_id)).await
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
            let mut lists = epochs.iter_committees().rev().map(|it| &it.configuration().members);
            lists.any(|members| members.find_member(member_id).is_some())
        };
        self.fetch_epochs_until(is_known).await?;
        if !is_known() {
            self.fetch_skipped_epochs().await?;
        }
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
}
