use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use nuvale_types::MemberId;
use nuvale_types::fixtures::{build_configuration, derive_member_key};
use parking_lot::Mutex;

use super::*;
use crate::client::Node;
use crate::read::query::VerifiedPage;
use crate::{ClientOptions, Cluster, NodeError, TrustedCheckpoint};

const ITEM_COUNT: u64 = 100;
const MAX_PAGE_LENGTH: u64 = 3;

/// Each item is its index. It sends no request.
#[derive(Clone, Default)]
struct IndexQuery {
    is_confirmation_failing: Arc<AtomicBool>,
    /// Each item that was sent, in that order.
    sent_items: Arc<Mutex<Vec<u64>>>,
}

impl Query for IndexQuery {
    type Response = Range<u64>;
    type Page = Vec<u64>;

    async fn prepare_request(&self, _: &Client, _: PageRequest) -> Result<(), Error> {
        Ok(())
    }

    async fn fetch_response(
        &self,
        _: &mut Node,
        _: &TrustedCheckpoint,
        request: PageRequest,
    ) -> Result<Range<u64>, NodeError> {
        tokio::task::yield_now().await;
        let end = ITEM_COUNT.min(request.start + request.max_count.min(MAX_PAGE_LENGTH));
        self.sent_items.lock().extend(request.start..end);
        Ok(request.start..end)
    }

    async fn verify_page(
        &self,
        _: &mut Node,
        _: &TrustedCheckpoint,
        _: PageRequest,
        response: Range<u64>,
    ) -> Result<Vec<u64>, NodeError> {
        Ok(response.collect())
    }

    async fn check_completeness(
        &self,
        _: &Client,
        _: PageRequest,
        verified: VerifiedPage<Vec<u64>>,
    ) -> Result<Vec<u64>, Error> {
        match self.is_confirmation_failing.swap(false, Ordering::Relaxed) {
            true => Err(Error::NoAgreement),
            false => Ok(verified.page),
        }
    }

    fn iter_item_costs(page: &Vec<u64>) -> impl ExactSizeIterator<Item = usize> {
        // From index 10 on, the prefetch requests shorter and longer pages than the node's in turn.
        page.iter().map(|index| if index / 10 % 2 == 1 { 700 << 10 } else { 200 << 10 })
    }

    fn get_committed_end(&self, _: &Client, range_end: u64) -> u64 {
        range_end.min(ITEM_COUNT)
    }
}

/// One without and one with a prefetch.
fn build_pagers(ranges: &[Range<u64>]) -> [Pager<IndexQuery>; 2] {
    let cluster = Cluster::new(build_configuration(4, 1)).unwrap();
    let client = Client::new(cluster, derive_member_key(MemberId(0)), ClientOptions::default());
    [false, true].map(|has_prefetch| {
        let mut pager = Pager::new(client.clone(), IndexQuery::default());
        if has_prefetch {
            pager.enable_prefetch();
        }
        pager.push_ranges(ranges.to_vec());
        pager
    })
}

async fn read_all_pages(pager: &mut Pager<IndexQuery>) -> Vec<Vec<u64>> {
    let mut pages = Vec::new();
    while let Some(page) = pager.next_page(u64::MAX).await.unwrap() {
        pages.push(page);
    }
    pages
}

#[tokio::test]
async fn a_page_stays_within_its_range_and_an_empty_one_ends_it() {
    for mut pager in build_pagers(&[2..6, 9..9, 20..21, 98..200]) {
        assert_eq!(pager.count_remaining_items(), 107);
        let expected: [&[u64]; 6] = [&[2, 3, 4], &[5], &[], &[20], &[98, 99], &[]];
        assert_eq!(read_all_pages(&mut pager).await, expected);
    }
}

#[tokio::test]
async fn an_unconfirmed_or_cancelled_page_is_read_again() {
    for mut pager in build_pagers(&[0..4, 7..9]) {
        pager.query.is_confirmation_failing.store(true, Ordering::Relaxed);
        assert!(matches!(pager.next_page(u64::MAX).await, Err(Error::NoAgreement)));
        assert!(pager.next_page(u64::MAX).now_or_never().is_none());
        assert_eq!(read_all_pages(&mut pager).await.concat(), [0, 1, 2, 3, 7, 8]);
    }
}

#[tokio::test]
async fn a_rewind_repeats_items_within_a_range_and_at_its_end() {
    for mut pager in build_pagers(&[0..5, 7..9]) {
        for expected in [[0, 1, 2], [2, 3, 4]] {
            assert_eq!(pager.next_page(u64::MAX).await.unwrap().unwrap(), expected);
            pager.rewind_items(1);
        }
        assert_eq!(read_all_pages(&mut pager).await.concat(), [4, 7, 8]);
    }
}

#[tokio::test]
async fn concurrent_pages_of_any_length_yield_each_item_once_and_in_order() {
    let [_, mut pager] = build_pagers(&[0..57, 60..u64::MAX]);
    let expected = Vec::from_iter((0..57).chain(60..ITEM_COUNT));
    assert_eq!(read_all_pages(&mut pager).await.concat(), expected);
    let mut sent_items = pager.query.sent_items.lock().clone();
    assert!(!sent_items.is_sorted(), "no page was requested before an earlier one");
    sent_items.sort_unstable();
    assert_eq!(sent_items, expected);
}

#[tokio::test]
async fn a_failure_among_concurrent_pages_skips_no_item() {
    let [_, mut pager] = build_pagers(&[0..50, 50..ITEM_COUNT]);
    let (mut items, mut failure_count) = (Vec::new(), 0);
    for call_index in 1.. {
        if call_index % 12 == 0 {
            pager.query.is_confirmation_failing.store(true, Ordering::Relaxed);
        }
        match pager.next_page(u64::MAX).await {
            Ok(Some(page)) => items.extend(page),
            Ok(None) => break,
            Err(_) => failure_count += 1,
        }
    }
    assert!(failure_count > 1);
    assert_eq!(items, Vec::from_iter(0..ITEM_COUNT));
}
