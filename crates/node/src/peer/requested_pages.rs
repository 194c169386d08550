//! The pages of blocks that this node awaits. Only those are decoded and verified when they arrive.

use std::collections::{BTreeMap, VecDeque};

use nuvale_consensus::{BlockPage, PageRequest};
use nuvale_flow::limits::MAX_READS_PER_PEER;
use nuvale_types::{Epoch, EpochChain, NodeId};
use parking_lot::Mutex;

/// A peer answers only `MAX_READS_PER_PEER` at once, and the older requests have timed out. If the page of
/// an evicted request arrives, the fetcher's thread verifies it.
const MAX_REQUESTS_PER_PEER: usize = 2 * MAX_READS_PER_PEER;

#[derive(Default)]
pub struct RequestedPages(Mutex<BTreeMap<NodeId, VecDeque<(Epoch, PageRequest)>>>);

impl RequestedPages {
    pub fn record_request(&self, peer: NodeId, epoch: Epoch, request: PageRequest) {
        let mut requests_by_peer = self.0.lock();
        let requests = requests_by_peer.entry(peer).or_default();
        requests.push_front((epoch, request));
        requests.truncate(MAX_REQUESTS_PER_PEER);
    }

    /// Decodes and verifies `page` if it answers an open request. The caller is one of several threads,
    /// and the fetcher has one. The fetcher finds an error again.
    pub fn verify_requested_page(
        &self,
        peer: NodeId,
        epoch: Epoch,
        page: &mut BlockPage,
        epochs: &EpochChain,
    ) {
        if self.take_request(peer, epoch, page.page.request) {
            page.decode_batches().ok();
            epochs.get_committee(epoch).and_then(|it| page.verify_signatures(it)).ok();
        }
    }

    /// Returns whether `peer` has yet to answer this request, and marks it as answered.
    pub fn take_request(&self, peer: NodeId, epoch: Epoch, request: PageRequest) -> bool {
        let mut requests_by_peer = self.0.lock();
        let Some(requests) = requests_by_peer.get_mut(&peer) else { return false };
        let index = requests.iter().rposition(|it| *it == (epoch, request));
        index.and_then(|index| requests.remove(index)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use nuvale_consensus::PageBatch;
    use nuvale_execution::fixtures::Branch;
    use nuvale_types::encoding::{decode, encode};
    use nuvale_types::fixtures::build_committee;

    use super::*;

    fn build_request(first_index: usize) -> PageRequest {
        PageRequest {
            first_index: first_index as u64,
            item_count: 1,
            offset: 0,
            max_bytes: 1 << 20,
        }
    }

    fn record_requests(count: usize) -> RequestedPages {
        let pages = RequestedPages::default();
        for request in (0..count).map(build_request) {
            pages.record_request(NodeId(1), Epoch(0), request);
        }
        pages
    }

    #[test]
    fn only_the_first_page_for_a_request_is_decoded() {
        let epochs = EpochChain::from_committee(build_committee(7, 1));
        let branch = Branch::new(build_committee(7, 1)).add_entries(&["entry"]);
        let (blocks, pages) = (Vec::from_iter(branch.iter_full_blocks()), record_requests(1));
        for case @ (peer, epoch, first_index, is_expected) in [
            (2, 0, 0, false),
            (1, 1, 0, false),
            (1, 0, 1, false),
            (1, 0, 0, true),
            (1, 0, 0, false),
        ] {
            let sent = BlockPage::from_blocks(build_request(first_index), &blocks, None);
            let mut page: BlockPage = decode(&encode(&sent)).unwrap();
            pages.verify_requested_page(NodeId(peer), Epoch(epoch), &mut page, &epochs);
            let is_decoded = matches!(page.get_blocks()[0].batches[0], PageBatch::Decoded(_));
            assert_eq!(is_decoded, is_expected, "{case:?}");
        }
    }

    #[test]
    fn the_oldest_unanswered_request_is_evicted() {
        let pages = record_requests(MAX_REQUESTS_PER_PEER + 1);
        assert!(!pages.take_request(NodeId(1), Epoch(0), build_request(0)));
        assert!(pages.take_request(NodeId(1), Epoch(0), build_request(1)));
    }
}
