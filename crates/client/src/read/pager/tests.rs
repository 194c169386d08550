use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use nuvale_types::MemberId;
use nuvale_types::fixtures::{build_configuration, derive_member_key};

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
        Ok(request.start..ITEM_COUNT.min(request.start + request.max_count.min(MAX_PAGE_LENGTH)))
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
        page.iter().map(|_| 1)
    }
}

/// One without and one with a prefetch.
fn build_pagers(ranges: &[Range<u64>]) -> [Pager<IndexQuery>; 2] {
    let cluster = Cluster::new(build_configuration(4, 1)).unwrap();
    let client = Client::new(cluster, derive_member_key(MemberId(0)), ClientOptions::default());
    [Pager::new, Pager::with_prefetch].map(|build_pager| {
        let mut pager = build_pager(client.clone(), IndexQuery::default());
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
