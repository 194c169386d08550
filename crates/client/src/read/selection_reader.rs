//! Reads a member's inbox, or the entries with one reference.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use nuvale_api::proto::select_entries_request::Selector;
use nuvale_flow::Backoff;
use nuvale_types::envelope::check_label;
use nuvale_types::limits::MAX_READ_LEAVES;
use nuvale_types::{MemberId, Position, Receipt};
use tokio::time::{Instant, sleep, sleep_until};

use super::page_limit::PageCountLimit;
use super::position_search::PositionSearch;
use super::query::{PageRequest, Query};
use super::selection_query::SelectionQuery;
use super::subscription::Subscription;
use super::times::TimeRange;
use crate::{Client, Error};

/// A follower that has caught up starts a request at most this often. Each costs `max_faulty + 1` answers.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(8);
/// After a subscription has ended, the next starts no earlier than this. The delay restarts after one that lasted.
const SUBSCRIPTION_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(1), LASTING_SUBSCRIPTION_DURATION);
const LASTING_SUBSCRIPTION_DURATION: Duration = Duration::from_secs(60);

impl Client {
    /// Reads the receipts of the entries within `times` that name `member_id` as a recipient, from
    /// `from_position` on. They include every entry that was acknowledged before the first page. A member
    /// reads its own inbox, and an auditor any.
    pub fn read_inbox(
        &self,
        member_id: MemberId,
        from_position: Position,
        times: TimeRange,
    ) -> SelectionReader {
        SelectionReader::new(self, Selector::RecipientId(member_id.0), from_position, times)
    }

    /// Like [`Client::read_inbox`], and then waits for further entries, until the range of `times` is complete.
    pub fn follow_inbox(
        &self,
        member_id: MemberId,
        from_position: Position,
        times: TimeRange,
    ) -> SelectionReader {
        let reader = self.read_inbox(member_id, from_position, times);
        // Only a search by time tells which entries precede `until`.
        let search = PositionSearch { times, start: from_position.0, is_following: true };
        let search = times.until.map(|_| search);
        SelectionReader { is_following: search.is_none(), search, ..reader }
    }

    /// Like [`Client::read_inbox`], for the entries with exactly `reference`. A member finds those that it has
    /// sent or received, and an auditor all.
    pub fn find_by_reference(&self, reference: &str, times: TimeRange) -> SelectionReader {
        SelectionReader::new(self, Selector::Reference(reference.into()), Position(0), times)
    }
}

/// Returns receipts in the order of their positions. No `max_faulty` nodes can make it omit one.
pub struct SelectionReader {
    client: Client,
    selector: Selector,
    from_position: Position,
    times: TimeRange,
    /// Whether the last range has no end.
    is_following: bool,
    /// Finds the ranges after `ranges`.
    search: Option<PositionSearch>,
    /// What remains to be read. Absent before the first page.
    ranges: Option<VecDeque<Range<u64>>>,
    page_limit: PageCountLimit,
    next_request_time: Option<Instant>,
    /// Delivers the last range of a follower, since that time.
    subscription: Option<(Subscription, Instant)>,
    /// Precede the remaining ranges.
    pushed_receipts: Vec<Receipt>,
    /// The subscriptions in a row that have ended early.
    ended_subscription_count: u32,
    next_subscription_time: Instant,
}

impl SelectionReader {
    fn new(client: &Client, selector: Selector, from_position: Position, times: TimeRange) -> Self {
        let client = client.clone();
        Self {
            client,
            selector,
            from_position,
            times,
            is_following: false,
            search: None,
            ranges: None,
            page_limit: PageCountLimit::default(),
            next_request_time: None,
            subscription: None,
            pushed_receipts: Vec::new(),
            ended_subscription_count: 0,
            next_subscription_time: Instant::now(),
        }
    }

    /// `positions` are committed, and the client's key may read them.
    pub(super) fn from_inbox_positions(
        client: &Client,
        member_id: MemberId,
        positions: Range<u64>,
    ) -> Self {
        let reader = client.read_inbox(member_id, Position(0), TimeRange::default());
        Self { ranges: Some([positions].into()), ..reader }
    }

    async fn find_ranges(&self) -> Result<VecDeque<Range<u64>>, Error> {
        let client = &self.client;
        match &self.selector {
            Selector::RecipientId(id) => client.check_member(MemberId(*id)).await?,
            Selector::Reference(reference) => check_label("reference", reference)?,
        }
        // The check of a page depends on the role.
        client.get_role().await?;
        let ranges = match (self.is_following, self.times.since) {
            _ if self.search.is_some() => Vec::new(),
            (false, _) => client.find_positions(self.times).await?,
            (true, None) => Vec::from_iter(Some(0..u64::MAX)),
            (true, Some(since)) => {
                sleep(since.duration_since(SystemTime::now()).unwrap_or_default()).await;
                let cutoff = client.prove_cutoff(since).await?.cutoff;
                Vec::from_iter(Some(cutoff.checkpoint.size..u64::MAX))
            }
        };
        let start = self.from_position.max(client.get_visible_start()).0;
        Ok(ranges.into_iter().map(|range| range.start.max(start)..range.end).collect())
    }

    /// Returns up to `max_count` receipts, and none after the last. After an error or a cancellation, the next
    /// call continues at the same entry. A new reader continues from the last receipt's position plus 1.
    pub async fn next_page(&mut self, max_count: u64) -> Result<Vec<Receipt>, Error> {
        if self.ranges.is_none() {
            self.ranges = Some(Box::pin(self.find_ranges()).await?);
        }
        loop {
            let mut receipts = self.receive_pushed_receipts(max_count).await;
            if receipts.is_empty() {
                receipts = Box::pin(self.read_found_ranges(max_count)).await?;
            }
            let Some(search) = self.search.filter(|_| receipts.is_empty() && max_count > 0) else {
                return Ok(receipts);
            };
            sleep(FOLLOW_INTERVAL).await;
            let start = search.start.max(self.client.get_visible_start().0);
            let search = PositionSearch { start, ..search };
            let (ranges, later_search) = Box::pin(search.find_ranges(&self.client)).await?;
            (self.ranges, self.search) = (Some(ranges.into()), later_search);
        }
    }

    /// Returns no receipt without a subscription.
    async fn receive_pushed_receipts(&mut self, max_count: u64) -> Vec<Receipt> {
        if self.pushed_receipts.is_empty()
            && max_count > 0
            && let Some((subscription, started_at)) = &mut self.subscription
        {
            match subscription.receive_page().await {
                Some((receipts, end_position)) => {
                    self.ranges = Some(VecDeque::from_iter(Some(end_position..u64::MAX)));
                    self.pushed_receipts = receipts;
                }
                None => {
                    let has_lasted = started_at.elapsed() >= LASTING_SUBSCRIPTION_DURATION;
                    let level = if has_lasted { 0 } else { self.ended_subscription_count };
                    self.next_subscription_time =
                        Instant::now() + SUBSCRIPTION_BACKOFF.get_delay(level);
                    (self.subscription, self.ended_subscription_count) =
                        (None, level.saturating_add(1));
                }
            }
        }
        let count = max_count.min(self.pushed_receipts.len() as u64);
        let later_receipts = self.pushed_receipts.split_off(count as usize);
        std::mem::replace(&mut self.pushed_receipts, later_receipts)
    }

    async fn read_found_ranges(&mut self, max_count: u64) -> Result<Vec<Receipt>, Error> {
        let ranges = self.ranges.get_or_insert_default();
        let mut stalled_since = None;
        while let Some(range) = ranges.front_mut().filter(|_| max_count > 0) {
            if Range::is_empty(range) {
                ranges.pop_front();
                continue;
            }
            if let Some(time) = self.next_request_time.take() {
                sleep_until(time).await;
            }
            let max_count = max_count.min(MAX_READ_LEAVES).min(self.page_limit.max_count);
            let (request, started_at) = (
                PageRequest { start: range.start, max_count, range_end: range.end },
                Instant::now(),
            );
            let min_size = if self.is_following { 0 } else { range.end };
            let query =
                SelectionQuery { selector: self.selector.clone(), min_size, awaits_entry: false };
            let result = match self.is_following {
                true => {
                    let long_poll = SelectionQuery { awaits_entry: true, ..query.clone() };
                    self.client.poll_page(&long_poll, &query, request).await
                }
                false => self.client.read_page(&query, request).await,
            };
            let page = match result {
                Err(error) if self.page_limit.handle_error(&self.client, &error) => {
                    stalled_since = None;
                    continue;
                }
                result => result?,
            };
            // A page at the tip is short, and its duration may be that of a long poll.
            if !page.is_at_tip {
                let entry_costs = SelectionQuery::iter_item_costs(&page);
                self.page_limit.record_page(entry_costs, started_at.elapsed());
            }
            if page.is_at_tip || page.end_position > range.start {
                stalled_since = None;
            } else if stalled_since.get_or_insert(started_at).elapsed()
                > self.client.0.options.timeout
            {
                return Err(Error::NoAgreement);
            }
            range.start = page.end_position;
            self.next_request_time = page.is_at_tip.then_some(started_at + FOLLOW_INTERVAL);
            if !page.receipts.is_empty() {
                if self.is_following && page.is_at_tip && started_at >= self.next_subscription_time
                {
                    let (client, query) =
                        (self.client.clone(), SelectionQuery { awaits_entry: true, ..query });
                    let subscription =
                        Subscription::try_start(client, query, page.origin, range.start);
                    self.subscription = subscription.zip(Some(started_at));
                }
                return Ok(page.receipts);
            }
        }
        Ok(Vec::new())
    }
}
