use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::NodeId;
use nuvale_types::encoding::encode;
use rayon::prelude::*;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Honest,
    Unavailable,
    Silent,
    /// Delays each response by this many milliseconds.
    Slow(u32),
    /// Responds at once this many times, and then after 1.9 s.
    SlowAfter(usize),
    /// Honest, with a rate of 20 to 200 MB/s that depends on its ID, and up to 100 ms of jitter.
    Loaded,
    /// Responds with one item, however many were requested.
    Minimal,
    WithholdingLastFragments,
    Corrupting,
    /// Sends an item of 60 MB in place of each.
    Inflating,
}

/// A node whose link is a first-in, first-out queue.
#[derive(Clone, Debug)]
struct Case {
    bytes_per_second: f64,
    round_trip: Duration,
    /// The items have these lengths in turn.
    item_bytes: Vec<usize>,
    item_count: u64,
    peers: Vec<Behavior>,
    rate_limit: Option<u64>,
    /// All connections close at this interval, for 100 ms.
    disconnection_interval: Option<Duration>,
}

#[derive(Debug)]
struct Outcome {
    duration: Duration,
    stored_bytes: usize,
    carried_bytes: usize,
    /// The most that the transfer has held at once.
    max_buffered_bytes: usize,
}

impl Case {
    /// The items take the link about `seconds`.
    fn new(bytes_per_second: f64, item_bytes: &[usize], seconds: f64) -> Self {
        let mean_bytes = item_bytes.iter().sum::<usize>() / item_bytes.len();
        Self {
            bytes_per_second,
            round_trip: 60 * MILLISECOND,
            item_bytes: item_bytes.to_vec(),
            item_count: (bytes_per_second * seconds / mean_bytes as f64).ceil() as u64,
            peers: vec![Behavior::Honest; 6],
            rate_limit: None,
            disconnection_interval: None,
        }
    }

    fn with_first_peers(mut self, behaviors: &[Behavior]) -> Self {
        self.peers[..behaviors.len()].copy_from_slice(behaviors);
        self
    }

    fn run_transfer(&self) -> Outcome {
        let items: Vec<_> = self.item_bytes.iter().map(|bytes| vec![0_u8; *bytes]).collect();
        let encoded: Vec<_> = items.iter().map(encode).collect();
        let read_page = |request: PageRequest| {
            let index = request.first_index as usize % items.len();
            match Page::needs_fragments(request, &items[index]) {
                true => Page::from_encoded_item(request, &encoded[index]),
                false => Page::from_items(request, items.iter().cycle().skip(index).cloned()),
            }
        };
        let peers: Vec<_> = (0..self.peers.len() as u16).map(NodeId).collect();
        let mut transfer = Transfer::<Vec<u8>>::new(0..self.item_count, 64 << 20);
        // By the time at which each joins the link's queue, and by the time at which it leaves it.
        let (mut sent, mut queued) = (BTreeMap::new(), BTreeMap::new());
        let (mut now, mut link_idle_at) = (Duration::ZERO, Duration::ZERO);
        let (mut stored_bytes, mut carried_bytes, mut max_buffered_bytes) = (0, 0, 0);
        let mut request_counts = vec![0; peers.len()];
        while transfer.get_next_index() < self.item_count {
            assert!(now < Duration::from_secs(600), "{self:?} does not finish");
            let is_connected = (self.disconnection_interval)
                .is_none_or(|interval| now.as_millis() % interval.as_millis() >= 100);
            let goal = TransferGoal {
                peers: if is_connected { &peers } else { &[] },
                max_faulty: peers.len() / 3,
                end_index: self.item_count,
                bytes_per_second: self.rate_limit,
            };
            for (peer, request) in transfer.poll_requests(now, goal) {
                let (index, mut page) = (usize::from(peer.0), read_page(request));
                request_counts[index] += 1;
                if let Some(delay) =
                    apply_behavior(self.peers[index], (index, request_counts[index]), &mut page)
                {
                    sent.insert((now + self.round_trip + delay, peer, request_counts[index]), page);
                }
            }
            let times = sent.keys().chain(queued.keys()).map(|(time, ..)| *time);
            now = times.fold(now + 20 * MILLISECOND, Ord::min);
            for ((_, peer, number), page) in sent.extract_if(.., |key, _| key.0 <= now) {
                let bytes = measure_item(&page);
                carried_bytes += bytes;
                link_idle_at = link_idle_at.max(now)
                    + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
                queued.insert((link_idle_at, peer, number), page);
            }
            if !is_connected {
                (sent, queued, link_idle_at) = (BTreeMap::new(), BTreeMap::new(), now);
            }
            for ((_, peer, _), page) in queued.extract_if(.., |key, _| key.0 <= now) {
                transfer.handle_page(now, peer, page);
            }
            let partial_bytes = transfer.partial_items.values().map(|it| it.bytes.len());
            let buffered_bytes = partial_bytes.chain(transfer.received.iter().map(|it| it.bytes));
            max_buffered_bytes = max_buffered_bytes.max(buffered_bytes.sum());
            while let index = transfer.get_next_index()
                && let Some((peer, item)) = transfer.take_item()
            {
                if item == items[index as usize % items.len()] {
                    stored_bytes += item.len();
                } else {
                    assert_eq!(self.peers[usize::from(peer.0)], Behavior::Corrupting);
                    transfer.ban_peer(peer, &VerifyError::InvalidBlock("it is corrupt"));
                    transfer.rewind(index, []);
                }
            }
        }
        Outcome { duration: now, stored_bytes, carried_bytes, max_buffered_bytes }
    }

    /// Requires that 70% of the carried bytes are stored, at 70% of the link's rate after 2 s.
    fn find_shortfall(&self) -> Option<String> {
        let outcome = self.run_transfer();
        let max_seconds = outcome.stored_bytes as f64 / (0.7 * self.bytes_per_second) + 2.0;
        let is_efficient = outcome.stored_bytes * 10 >= outcome.carried_bytes * 7
            && outcome.duration.as_secs_f64() <= max_seconds;
        (!is_efficient).then(|| format!("{self:?}: {outcome:?}, limit {max_seconds:.1} s"))
    }
}

/// Returns the response's delay, or `None` to withhold it.
fn apply_behavior(
    behavior: Behavior,
    (peer_index, request_count): (usize, usize),
    page: &mut Page<Vec<u8>>,
) -> Option<Duration> {
    let (offset, max_bytes) = (page.request.offset as usize, page.request.get_max_bytes());
    match (behavior, &mut page.content) {
        (Behavior::Silent, _) => return None,
        (Behavior::Slow(delay_ms), _) => return Some(delay_ms * MILLISECOND),
        (Behavior::SlowAfter(count), _) if request_count > count => {
            return Some(1900 * MILLISECOND);
        }
        (Behavior::Loaded, _) => {
            let bytes_per_second = 20e6 * (1 + peer_index * 7 % 10) as f64;
            let jitter_ms = (peer_index * 37 + request_count * request_count * 13) % 101;
            let transfer_time = Duration::from_secs_f64(max_bytes as f64 / bytes_per_second);
            return Some(transfer_time + jitter_ms as u32 * MILLISECOND);
        }
        (Behavior::Unavailable, content) => *content = PageContent::Unavailable,
        (Behavior::Inflating, content) => {
            *content = PageContent::Fragment { item_bytes: 60_000_000, bytes: vec![0; max_bytes] }
        }
        (Behavior::Minimal, PageContent::Items(items)) => items.truncate(1),
        (Behavior::WithholdingLastFragments, PageContent::Fragment { item_bytes, bytes })
            if offset + bytes.len() == *item_bytes as usize =>
        {
            return None;
        }
        (Behavior::Corrupting, PageContent::Items(items)) => items[0][0] = 1,
        (Behavior::Corrupting, PageContent::Fragment { bytes, .. }) => *bytes.last_mut()? = 1,
        _ => {}
    }
    Some(Duration::ZERO)
}

fn assert_efficient(cases: impl IntoIterator<Item = Case>) {
    let cases = Vec::from_iter(cases);
    let shortfalls: Vec<_> = cases.par_iter().filter_map(Case::find_shortfall).collect();
    assert!(shortfalls.is_empty(), "{}", shortfalls.join("\n"));
}

/// Short, mixed and the longest items, on the slowest and the fastest link.
fn list_links() -> [Case; 6] {
    [
        Case::new(1e6, &[3000], 20.0),
        Case::new(1e6, &[300, 2_000_000, 80_000, 300, 900_000], 30.0),
        Case::new(1e6, &[8_000_000], 200.0),
        Case { round_trip: MILLISECOND, ..Case::new(15e6, &[20_000], 10.0) },
        Case::new(250e6, &[80_000], 5.0),
        Case::new(250e6, &[8_000_000, 300, 1_000_000], 5.0),
    ]
}

#[test]
fn a_transfer_fills_any_link_whatever_two_peers_do() {
    use Behavior::*;
    let behaviors = [
        Honest,
        Unavailable,
        Silent,
        Slow(300),
        Slow(700),
        Slow(1900),
        SlowAfter(1),
        SlowAfter(30),
        Minimal,
        WithholdingLastFragments,
        Corrupting,
    ];
    let build_cases = |behavior| list_links().map(|case| case.with_first_peers(&[behavior; 2]));
    assert_efficient(behaviors.into_iter().flat_map(build_cases));
}

#[test]
fn one_peer_that_has_the_items_suffices() {
    use Behavior::*;
    let build_cases = |faulty| {
        let peers = [faulty, faulty, Unavailable, Unavailable, Unavailable];
        list_links().into_iter().take(4).map(move |case| case.with_first_peers(&peers))
    };
    assert_efficient([Unavailable, Silent, SlowAfter(1)].into_iter().flat_map(build_cases));
}

#[test]
fn a_third_of_99_peers_does_not_slow_a_transfer() {
    let build_case = |case| {
        Case { peers: vec![Behavior::Honest; 99], ..case }.with_first_peers(&[Behavior::Silent; 33])
    };
    assert_efficient(list_links().map(build_case));
}

/// Blocks have these lengths at the peak, while a third of a large cluster is down.
#[test]
fn long_items_from_many_unequal_peers_fill_the_link_and_fit_in_the_buffer() {
    let cases =
        [30, 99].map(|it| [(it, &[8_000_000][..]), (it, &[1_000_000, 3_000_000, 8_000_000])]);
    cases.concat().into_par_iter().for_each(|(peer_count, item_bytes)| {
        let (peers, round_trip) = (vec![Behavior::Loaded; peer_count], 3 * MILLISECOND);
        let outcome =
            Case { peers, round_trip, ..Case::new(200e6, item_bytes, 8.0) }.run_transfer();
        assert!(
            outcome.duration < Duration::from_secs(12)
                && outcome.max_buffered_bytes < 3 * schedule::BUFFER_BYTES / 2,
            "peer_count is {peer_count}, item_bytes is {item_bytes:?}: {outcome:?}"
        );
    });
}

#[test]
fn an_item_outlasts_connections_that_are_shorter_than_its_transfer() {
    let disconnection_interval = Some(3000 * MILLISECOND);
    assert_efficient(
        [1.0, 48.0].map(|seconds| Case {
            disconnection_interval,
            ..Case::new(1e6, &[8_000_000], seconds)
        }),
    );
}

#[test]
fn a_single_item_stays_with_a_peer_that_fills_the_link() {
    let case = Case::new(1e6, &[20_000_000], 1.0);
    assert_efficient([Case { round_trip: MILLISECOND, ..case.clone() }, case]);
}

#[test]
fn a_single_item_moves_to_a_faster_peer() {
    for behavior in [Behavior::Slow(700), Behavior::SlowAfter(1), Behavior::SlowAfter(8)] {
        let outcome =
            Case::new(250e6, &[60_000_000], 0.1).with_first_peers(&[behavior; 2]).run_transfer();
        assert!(outcome.duration < Duration::from_secs(8), "{behavior:?}: {outcome:?}");
    }
}

#[test]
fn a_peer_cannot_occupy_the_link_with_an_overlong_item() {
    assert_efficient([
        Case::new(1e6, &[10_000_000], 1.0).with_first_peers(&[Behavior::Inflating; 2])
    ]);
}

#[test]
fn a_rate_limit_is_reached_and_not_exceeded() {
    for (rate_limit, item_bytes) in [(50_000, 100_000), (100_000_000, 80_000)] {
        let case = Case::new(rate_limit as f64, &[item_bytes], 10.0);
        let outcome =
            Case { bytes_per_second: 1e9, rate_limit: Some(rate_limit), ..case }.run_transfer();
        assert!((9.5..11.5).contains(&outcome.duration.as_secs_f64()), "{outcome:?}");
    }
}

#[test]
fn only_a_well_formed_response_of_the_asked_peer_counts() {
    let (peers, now) = ([NodeId(0)], Duration::ZERO);
    let mut transfer = Transfer::<Vec<u8>>::new(5..6, 1 << 20);
    let goal = TransferGoal { peers: &peers, max_faulty: 0, end_index: 6, bytes_per_second: None };
    let [(peer, request)] = transfer.poll_requests(now, goal)[..] else {
        panic!("expected one request")
    };
    let earlier = PageRequest { first_index: 4, ..request };
    assert!(!transfer.handle_page(now, peer, Page::from_items(earlier, [])));
    assert!(!transfer.handle_page(now, NodeId(1), Page::from_items(request, [vec![1]])));
    assert_eq!((transfer.take_item(), transfer.count_possible_servers(&peers)), (None, 1));

    let content = PageContent::Fragment { item_bytes: 100_000, bytes: vec![0] };
    assert!(transfer.handle_page(now, peer, Page { request, content }));
    assert_eq!(transfer.poll_requests(Duration::from_secs(9), goal), []);
}

#[test]
fn a_banned_peer_is_asked_again_only_if_no_other_peer_serves() {
    let (peers, error) = ([NodeId(0), NodeId(1)], VerifyError::InvalidBlock("it is corrupt"));
    let goal = TransferGoal { peers: &peers, max_faulty: 1, end_index: 99, bytes_per_second: None };
    for is_other_serving in [true, false] {
        let (mut transfer, mut asked_times_s) =
            (Transfer::<Vec<u8>>::new(0..99, 1 << 20), Vec::new());
        transfer.ban_peer(peers[0], &error);
        for now in (0..12).map(Duration::from_secs) {
            for (peer, request) in transfer.poll_requests(now, goal) {
                if peer == peers[0] {
                    asked_times_s.push(now.as_secs());
                } else {
                    let items = is_other_serving.then(|| vec![1]);
                    transfer.handle_page(now, peer, Page::from_items(request, items));
                }
            }
        }
        assert_eq!(asked_times_s.first(), (!is_other_serving).then_some(&10));
    }
}

#[test]
fn only_the_most_preferred_peers_are_asked_and_they_finish_their_items() {
    let (mut peers, now) = (Vec::from_iter((0..99).map(NodeId)), Duration::ZERO);
    let mut transfer = Transfer::<Vec<u8>>::new(0..u64::MAX, 1 << 20);
    let mut poll_requests = |transfer: &mut Transfer<_>| {
        peers.reverse();
        let goal = TransferGoal {
            peers: &peers,
            max_faulty: 33,
            end_index: u64::MAX,
            bytes_per_second: None,
        };
        BTreeMap::from_iter(transfer.poll_requests(now, goal))
    };
    let requests = poll_requests(&mut transfer);
    assert!(requests.keys().map(|peer| peer.0).eq(65..99));
    for (peer, items) in [(NodeId(70), vec![vec![0; 100_000]]), (NodeId(71), Vec::new())] {
        transfer.handle_page(now, peer, Page::from_items(requests[&peer], items));
    }
    let requests = poll_requests(&mut transfer);
    assert!(requests.keys().map(|peer| peer.0).eq((0..34).chain([70])));
}
