//! Reads a member's statement: everything that it has sent and received between two cutoffs.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::SystemTime;

use futures::future::OptionFuture;
use nuvale_api::proto;
use nuvale_types::encoding::decode;
use nuvale_types::{
    Checkpoint, EntryCounts, Epoch, MemberId, MemberStatement, NodeSignature, Receipt, StreamId,
    StreamKey,
};
use parking_lot::Mutex;

use super::entry_query::{CertificateChoice, EntryQuery};
use super::pager::Pager;
use super::selection_reader::SelectionReader;
use super::times::require_size;
use crate::client::Node;
use crate::documents::STATEMENT_MARKER;
use crate::line_formatter::{format_prefixed_receipts, format_prefixed_receipts_in_parallel};
use crate::{Client, CommittedEntry, Error, NodeError};

/// A node's answer without its signature.
#[derive(Clone, PartialEq)]
struct StatedCounts {
    epoch: Epoch,
    sent: Vec<proto::SequenceRange>,
    counts: EntryCounts,
}

impl Client {
    /// Proves both cutoffs, and the number of entries that `member_id` has sent and received between them.
    /// Without `since`, the statement starts with the ledger. A member reads its own, and an auditor any.
    pub async fn read_statement(
        &self,
        member_id: MemberId,
        since: Option<SystemTime>,
        until: SystemTime,
    ) -> Result<StatementReader, Error> {
        self.check_member(member_id).await?;
        let since =
            OptionFuture::from(since.map(|since| Box::pin(self.prove_cutoff(since.min(until)))));
        let (since, until) = tokio::join!(since, Box::pin(self.prove_cutoff(until)));
        let (since, until) = (since.transpose()?, until?);
        let positions = MemberStatement::get_positions(
            member_id,
            since.as_ref(),
            &until,
            &self.cluster().get_epochs(),
        );
        let (stated, signatures) =
            Box::pin(self.collect_counts(member_id, positions.start, until.cutoff.checkpoint))
                .await?;
        let StatedCounts { epoch, sent, counts: EntryCounts { sent_count, received_count, .. } } =
            stated;
        let build_pager = |range: proto::SequenceRange| {
            let stream = StreamKey { member_id, stream_id: StreamId(range.stream_id) };
            let query = EntryQuery {
                stream,
                choice: CertificateChoice::Earliest,
                is_range_committed: true,
            };
            let mut pager = Pager::new(self.clone(), query);
            pager.push_ranges(Some(range.start..range.end));
            pager
        };
        Ok(StatementReader {
            statement: MemberStatement {
                member_id,
                sent_count,
                received_count,
                since,
                until,
                epoch,
                signatures,
            },
            sent: sent.into_iter().map(build_pager).collect(),
            received: SelectionReader::from_inbox_positions(self, member_id, positions),
        })
    }

    async fn collect_counts(
        &self,
        member_id: MemberId,
        start: u64,
        end: Checkpoint,
    ) -> Result<(StatedCounts, Vec<NodeSignature>), Error> {
        loop {
            let (epoch, answers) =
                (self.cluster().get_committee().epoch(), &Mutex::new(BTreeMap::new()));
            let ask_node = |node: Node| async move {
                let (stated, signed) = node.fetch_counts(member_id, start..end.size, end).await?;
                answers.lock().insert(signed.node_id, (stated.clone(), signed));
                Ok(stated)
            };
            let agreement = self.ask_until_agreement(ask_node);
            // A new epoch needs new signatures, also of the nodes that have answered.
            if let Some(agreed) = self.run_in_epoch(epoch, agreement).await.transpose()?
                && agreed.epoch == epoch
            {
                let answers = std::mem::take(&mut *answers.lock()).into_values();
                let signatures = answers.filter(|it| it.0 == agreed).map(|it| it.1).collect();
                return Ok((agreed, signatures));
            }
        }
    }
}

impl Node {
    /// Returns only a valid signature of the newest known epoch.
    async fn fetch_counts(
        mut self,
        member_id: MemberId,
        positions: Range<u64>,
        end: Checkpoint,
    ) -> Result<(StatedCounts, NodeSignature), NodeError> {
        let request = proto::GetEntryCountsRequest {
            freshness: require_size(positions.end),
            member_id: member_id.0,
            from_position: positions.start,
        };
        let proto::GetEntryCountsResponse { epoch, sent, received_count, signature } =
            self.rpc.get_entry_counts(request).await?.into_inner();
        let committee = self.get_newest_committee(Epoch(epoch)).await?;
        let sent_count =
            sent.iter().map(|it| it.end.saturating_sub(it.start)).fold(0, u64::saturating_add);
        let counts =
            EntryCounts { member_id, start: positions.start, end, sent_count, received_count };
        let signed = NodeSignature { node_id: self.id, signature: decode(&signature)? };
        counts.verify_signature(&committee, &signed)?;
        Ok((StatedCounts { epoch: Epoch(epoch), sent, counts }, signed))
    }
}

/// Returns the receipts of a statement, in the order that [`MemberStatement`] specifies.
pub struct StatementReader {
    statement: MemberStatement,
    sent: VecDeque<Pager<EntryQuery>>,
    received: SelectionReader,
}

impl StatementReader {
    pub fn statement(&self) -> &MemberStatement {
        &self.statement
    }

    /// Like [`crate::format_receipts`], with white space before each line by which a verifier notices that the
    /// statement's first line is missing.
    pub fn format_marked_receipts(
        buffer: &mut Vec<u8>,
        receipts: impl IntoIterator<Item = Receipt>,
    ) -> serde_json::Result<()> {
        format_prefixed_receipts(buffer, STATEMENT_MARKER, receipts)
    }

    /// The same, like [`crate::format_receipts_in_parallel`].
    pub fn format_marked_receipts_in_parallel<T: Sync>(
        items: &[T],
        build_receipt: impl Fn(&T) -> Receipt + Sync,
    ) -> serde_json::Result<Vec<Vec<u8>>> {
        format_prefixed_receipts_in_parallel(STATEMENT_MARKER, items, build_receipt)
    }

    /// Returns up to `max_count` receipts, and none after the last. After an error or a cancellation, the next
    /// call continues at the same entry.
    pub async fn next_page(&mut self, max_count: u64) -> Result<Vec<Receipt>, Error> {
        while let Some(pager) = self.sent.front_mut().filter(|_| max_count > 0) {
            match pager.next_page(max_count).await? {
                Some(entries) if entries.is_empty() => {}
                Some(entries) => {
                    return Ok(entries.iter().map(CommittedEntry::build_receipt).collect());
                }
                None => drop(self.sent.pop_front()),
            }
        }
        self.received.next_page(max_count).await
    }
}
