//! Proves without a second node that no block carries a much earlier certificate of an entry.
//!
//! A header's `prepared` block is an *anchor* if both are of one view. From format version 3 on, the votes that
//! justify an anchor also commit it, so every node with the blocks has that certificate.

use bytes::Bytes;
use nuvale_api::proto;
use nuvale_types::encoding::decode;
use nuvale_types::{BlockRef, Epoch, EpochChain, Header, Height, Position};

use super::receipt_times::MAX_CERTIFICATE_DELAY;
use crate::client::Node;
use crate::{Client, Error, NodeError};

#[derive(Debug, PartialEq, Eq)]
enum Step {
    Timely,
    Late,
    /// The header of this block comes next.
    Read(Epoch, BlockRef),
}

/// Follows `prepared` from a certified header down to a block without the entry.
struct AnchorCheck {
    position: Position,
    certificate_time_ms: u64,
    /// The lowest header so far.
    header: Header,
    is_late: bool,
}

impl AnchorCheck {
    fn new(header: Header, position: Position) -> Self {
        Self { position, certificate_time_ms: header.timestamp_ms, header, is_late: false }
    }

    fn select_step(&mut self, epochs: &EpochChain) -> Step {
        while !self.is_late {
            let Header { format_version, epoch, prepared, .. } = self.header;
            if !format_version.has_echoes_at_every_size()
                || prepared.checkpoint.size <= self.position.0
            {
                return Step::Timely;
            }
            if prepared.height > Height(0) {
                return Step::Read(epoch, prepared);
            }
            // Only a recovery ends an epoch with entries that no certificate with a time commits.
            match epoch.0.checked_sub(1).and_then(|it| epochs.find_recovery_proof(Epoch(it))) {
                Some(proof) => self.header = proof.certificate.header,
                None => self.is_late = true,
            }
        }
        Step::Late
    }

    /// `header` is the `prepared` one of the previous header.
    fn push_header(&mut self, header: Header) {
        let delay_ms = self.certificate_time_ms.saturating_sub(header.timestamp_ms);
        self.is_late |= header.view == self.header.view
            && header.checkpoint.size > self.position.0
            && u128::from(delay_ms) > MAX_CERTIFICATE_DELAY.as_millis();
        self.header = header;
    }
}

/// Returns at least one header: that of `block`, and then the `prepared` one of each.
fn verify_headers(
    encoded_headers: &[Bytes],
    mut block: BlockRef,
) -> Result<Vec<Header>, NodeError> {
    encoded_headers
        .first()
        .ok_or_else(|| NodeError::from_violation("the response has no header"))?;
    let verify_header = |encoded: &Bytes| {
        let header: Header = decode(encoded)?;
        match std::mem::replace(&mut block, header.prepared) == header.compute_ref() {
            true => Ok(header),
            false => Err(NodeError::from_violation("a header is not of the requested block")),
        }
    };
    encoded_headers.iter().map(verify_header).collect()
}

impl Client {
    /// Whether `certified`, which commits `position`, is at most [`MAX_CERTIFICATE_DELAY`] after each anchor on the way
    /// to that entry. One node suffices. True for a header of an earlier format version.
    pub(super) async fn is_close_to_anchors(
        &self,
        certified: Header,
        position: Position,
    ) -> Result<bool, Error> {
        let mut check = AnchorCheck::new(certified, position);
        loop {
            let (Epoch(epoch), block) = match check.select_step(&self.cluster().get_epochs()) {
                Step::Read(epoch, block) => (epoch, block),
                step => return Ok(step == Step::Timely),
            };
            let request = proto::ListPreparedHeadersRequest {
                epoch,
                height: block.height.0,
                position: position.0,
            };
            let read_headers = |mut node: Node| async move {
                verify_headers(
                    &node.rpc.list_prepared_headers(request).await?.into_inner().headers,
                    block,
                )
            };
            self.retry(read_headers)
                .await?
                .into_iter()
                .for_each(|header| check.push_header(header));
        }
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::encoding::encode;
    use nuvale_types::fixtures::{EpochEnd, EpochHistory, build_committee_with_version};
    use nuvale_types::{Checkpoint, Committee, Digest, FormatVersion, View};

    use super::*;

    /// Each block has a view and a time, appends one leaf, and names its parent as `prepared`.
    fn build_headers(committee: &Committee, blocks: &[(u64, u64)]) -> Vec<Header> {
        let mut parent: BlockRef = committee.genesis_block();
        let build_header = |&(view, timestamp_ms): &(u64, u64)| {
            let header = Header {
                format_version: committee.format_version(),
                ledger_id: committee.ledger_id(),
                epoch: committee.epoch(),
                view: View(view),
                height: parent.height.next(),
                parent: parent.digest,
                batch_list_digest: Digest::ZERO,
                checkpoint: Checkpoint { size: parent.checkpoint.size + 1, root: Digest::ZERO },
                prepared: parent,
                timestamp_ms,
            };
            parent = header.compute_ref();
            header
        };
        blocks.iter().map(build_header).collect()
    }

    /// Whether the certificate of each of `headers` passes for `position`.
    fn list_verdicts(epochs: &EpochChain, headers: &[Header], position: u64) -> Vec<bool> {
        let run_check = |certified: &Header| {
            let mut check = AnchorCheck::new(*certified, Position(position));
            while let Step::Read(_, block) = check.select_step(epochs) {
                check.push_header(headers[block.height.0 as usize - 1]);
            }
            check.select_step(epochs) == Step::Timely
        };
        headers.iter().map(run_check).collect()
    }

    fn build_history(format_version: FormatVersion) -> EpochHistory {
        EpochHistory::new(build_committee_with_version(4, 1, format_version))
    }

    #[test]
    fn a_certificate_is_at_most_1_s_after_an_anchor_of_its_entry() {
        let epochs = build_history(FormatVersion::V3).epochs;
        let headers = build_headers(epochs.current(), &[(1, 0), (1, 600), (1, 1000), (1, 1001)]);
        assert_eq!(list_verdicts(&epochs, &headers, 0), [true, true, true, false]);
    }

    #[test]
    fn the_base_of_a_view_is_no_anchor_and_hides_none() {
        let epochs = build_history(FormatVersion::V3).epochs;
        let blocks = [(1, 0), (1, 10), (2, 30_000), (3, 60_000), (3, 61_000), (3, 61_001)];
        let headers = build_headers(epochs.current(), &blocks);
        assert_eq!(list_verdicts(&epochs, &headers, 0), [true, true, false, false, false, false]);
        assert_eq!(list_verdicts(&epochs, &headers, 1)[1..], [true, true, true, true, false]);
    }

    #[test]
    fn an_earlier_format_version_needs_no_header() {
        let epochs = build_history(FormatVersion::V2).epochs;
        let headers = build_headers(epochs.current(), &[(1, 0), (1, 8000)]);
        assert_eq!(list_verdicts(&epochs, &headers, 0), [true, true]);
    }

    #[test]
    fn only_linked_headers_are_accepted() {
        let epochs = build_history(FormatVersion::V3).epochs;
        let headers = build_headers(epochs.current(), &[(1, 0), (1, 8000)]);
        let [first, second] = headers[..] else { panic!("{headers:?} are not 2 headers") };
        let postdated = Header { timestamp_ms: 8000, ..first };
        let is_accepted = |headers: &[Header]| {
            let encoded = Vec::from_iter(headers.iter().map(|header| encode(header).into()));
            verify_headers(&encoded, second.compute_ref()).is_ok()
        };
        let lists = [&[second, first][..], &[second], &[], &[first], &[second, postdated]];
        assert_eq!(lists.map(is_accepted), [true, true, false, false, false]);
    }

    #[test]
    fn only_a_recovery_leaves_an_entry_to_a_certificate_of_the_next_epoch() {
        let recovery = EpochEnd::Recovery { has_unproved_tail: false };
        for (end, expected) in [(EpochEnd::Commit, false), (recovery, true)] {
            let mut history = build_history(FormatVersion::V3);
            history.end_epoch(end, |_| {});
            let headers = build_headers(history.epochs.current(), &[(1, 8000)]);
            assert_eq!(list_verdicts(&history.epochs, &headers, 0), [expected], "{end:?}");
        }
    }
}
