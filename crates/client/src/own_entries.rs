//! Keeps a pinned node from hiding the member's entries behind their hashes (P3).
//!
//! A stream's sequence numbers have no gap, and its positions ascend. One known entry therefore shows how
//! many precede it, and the node must prove that each of those is visible in a page or lies outside it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use nuvale_flow::StreamQuery;
use nuvale_types::{ClientRole, Digest, MemberId, NodeId, Position, StreamId, StreamKey};
use tokio::time::timeout;

use crate::client::Node;
use crate::read_stream::CertificateChoice;
use crate::{Client, Error, Leaf, NodeError, Page};

const MAX_CONCURRENT_STREAMS: usize = 16;
/// How long the pinned node's proofs may take before other nodes are asked for the page too.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);

/// Where the ledger has an entry of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryLocation {
    pub sequence: u64,
    pub position: Position,
}

/// What a pinned client knows of one of its member's streams.
#[derive(Default)]
pub(crate) struct KnownEntries {
    /// Of those that this client has verified.
    newest: Option<EntryLocation>,
    /// From the caller, so they may be from before a rollback of all nodes.
    supplied: BTreeSet<EntryLocation>,
    /// Of `newest`, and of those in `supplied` for which the caller has one.
    leaf_hashes: BTreeMap<EntryLocation, Digest>,
    /// The supplied entries that the ledger does not have.
    lost: BTreeSet<EntryLocation>,
    /// The two around the end of the last page, which spare the next page a search.
    cursor: Vec<EntryLocation>,
}

impl KnownEntries {
    fn get_newest_entry(&self) -> Option<EntryLocation> {
        self.newest.max(self.supplied.last().copied())
    }
}

impl Client {
    /// Adds an entry that another process has appended, and that the highest checkpoint includes. A pinned
    /// node can then hide neither it nor an earlier entry of `stream`. Other clients do not need this.
    pub fn record_own_entry(&self, stream: StreamKey, location: EntryLocation) {
        self.access_known_entries(stream, |known| known.supplied.insert(location));
    }

    /// Adds the leaf hash of an argument of [`Client::record_own_entry`]. After a rollback of all nodes, the
    /// pinned node alone can then prove that the ledger has lost that entry.
    pub fn record_own_leaf_hash(
        &self,
        stream: StreamKey,
        location: EntryLocation,
        leaf_hash: Digest,
    ) {
        self.access_known_entries(stream, |known| known.leaf_hashes.insert(location, leaf_hash));
    }

    /// For a result of [`Client::list_own_entries`]. Returns `None` once a newer entry has replaced it.
    pub fn find_own_leaf_hash(&self, stream: StreamKey, location: EntryLocation) -> Option<Digest> {
        self.access_known_entries(stream, |known| known.leaf_hashes.get(&location).copied())?
    }

    pub(crate) fn record_verified_entry(
        &self,
        stream: StreamKey,
        location: EntryLocation,
        leaf_hash: Digest,
    ) {
        self.access_known_entries(stream, |known| {
            known.supplied.remove(&location);
            known.newest = Some(location).max(known.newest);
            known.leaf_hashes.insert(location, leaf_hash);
            known
                .leaf_hashes
                .retain(|it, _| known.newest == Some(*it) || known.supplied.contains(it));
        });
    }

    /// Returns `None` unless the client is pinned and `stream` is its member's.
    fn access_known_entries<T>(
        &self,
        stream: StreamKey,
        access: impl FnOnce(&mut KnownEntries) -> T,
    ) -> Option<T> {
        (self.find_pinned_member() == Some(stream.member_id))
            .then(|| access(self.0.known_entries.lock().entry(stream.stream_id).or_default()))
    }

    /// The arguments of [`Client::record_own_entry`] that are not in the ledger, according to a proof or to
    /// `max_faulty + 1` nodes. The client asks for those when its node contradicts such an entry.
    pub fn list_lost_entries(&self) -> Vec<(StreamKey, EntryLocation)> {
        let Some(member_id) = self.find_pinned_member() else { return Vec::new() };
        let streams = self.0.known_entries.lock();
        let entries = streams.iter().flat_map(|(&stream_id, known)| {
            known.lost.iter().map(move |location| (StreamKey { member_id, stream_id }, *location))
        });
        entries.collect()
    }

    /// Call it before blaming the pinned node. A supplied entry stays unless another leaf is proved at its
    /// position, or `max_faulty + 1` nodes deny it.
    pub(crate) async fn discard_lost_entries(&self, stream: StreamKey) {
        let supplied = self.access_known_entries(stream, |known| known.supplied.clone());
        let count_entries = |size| self.get_unpinned_client().count_stream_entries(stream, size);
        let is_in_ledger = |location @ EntryLocation { sequence, position }| async move {
            if let Some(leaf_hash) = self.find_own_leaf_hash(stream, location)
                && let proof = self.get_inclusion_proof(position, self.get_highest_checkpoint())
                && let Ok(Ok(proof)) = timeout(self.0.options.timeout / 4, proof).await
            {
                return Ok(proof.leaf_hash == leaf_hash);
            }
            let counts =
                tokio::try_join!(count_entries(position.0), count_entries(position.next().0))?;
            Ok::<_, Error>(counts == (sequence, sequence.saturating_add(1)))
        };
        let check_entries = async {
            for location in supplied.unwrap_or_default() {
                let is_committed = is_in_ledger(location).await?;
                self.access_known_entries(stream, |known| match known.supplied.take(&location) {
                    location if is_committed => known.newest = location.max(known.newest),
                    location => known.lost.extend(location),
                });
            }
            Ok::<_, Error>(())
        };
        timeout(self.0.options.timeout / 2, Box::pin(check_entries)).await.ok();
    }

    fn is_entry_lost(&self, stream: StreamKey, location: EntryLocation) -> bool {
        self.access_known_entries(stream, |known| known.lost.contains(&location)) == Some(true)
    }

    /// The newest known entry of each stream, for [`Client::record_own_entry`] after a restart. The highest
    /// checkpoint after the call includes them. Empty unless the client is pinned.
    pub fn list_own_entries(&self) -> Vec<(StreamKey, EntryLocation)> {
        let Some(member_id) = self.find_pinned_member() else { return Vec::new() };
        let streams = self.0.known_entries.lock();
        let entries = streams.iter().filter_map(|(&stream_id, known)| {
            Some((StreamKey { member_id, stream_id }, known.get_newest_entry()?))
        });
        entries.collect()
    }

    /// A length that `stream` has at the highest checkpoint after the call.
    pub(crate) fn get_known_length(&self, stream: StreamKey) -> u64 {
        if self.find_pinned_member() != Some(stream.member_id) {
            return 0;
        }
        let streams = self.0.known_entries.lock();
        let newest = streams.get(&stream.stream_id).and_then(KnownEntries::get_newest_entry);
        newest.map_or(0, |newest| newest.sequence.saturating_add(1))
    }

    /// C7: the position below which entries with this client's member ID are a former member's.
    pub(crate) fn get_visible_start(&self) -> Position {
        match self.find_role() {
            Some(ClientRole::Member(id)) => self.cluster().get_epochs().get_member_start(id),
            _ => Position(0),
        }
    }

    fn find_pinned_member(&self) -> Option<MemberId> {
        match self.0.options.pinned_node.and_then(|_| self.find_role()) {
            Some(ClientRole::Member(member_id)) => Some(member_id),
            _ => None,
        }
    }

    /// Returns `page`, or a prefix of it, unless the pinned node `origin` hides an entry in it. That node's
    /// proofs can need an unreachable archive, or many round trips. `max_faulty` other nodes need neither.
    pub(crate) async fn check_pinned_page(
        &self,
        origin: NodeId,
        page: Page,
    ) -> Result<Page, Error> {
        let Some(member_id) = self.find_pinned_member() else { return Ok(page) };
        let confirmation = async {
            tokio::time::sleep(CONFIRMATION_DELAY.min(self.0.options.timeout / 4)).await;
            match self.get_unpinned_client().confirm_page(origin, page.clone()).await {
                result @ (Ok(_) | Err(Error::Fork(_))) => Some(result),
                Err(_) => None,
            }
        };
        let confirmed_page = tokio::select! {
            result = self.check_own_entries(origin, &page.leaves) => result.map(|()| None)?,
            Some(result) = confirmation => Some(result?),
        };
        let Some(confirmed_page) = confirmed_page else { return Ok(page) };
        let visible_start = self.cluster().get_epochs().get_member_start(member_id);
        for (leaf, Leaf { position, entry, .. }) in page.leaves.iter().zip(&confirmed_page.leaves) {
            let Some(entry) = entry.as_ref().filter(|it| it.member_id == member_id) else {
                continue;
            };
            if leaf.is_hash_only() && *position >= visible_start {
                return Err(self.report_hidden_entry(origin, *position));
            }
            let location = EntryLocation { sequence: entry.sequence, position: *position };
            self.record_verified_entry(
                StreamKey { member_id, stream_id: entry.stream_id },
                location,
                leaf.leaf_hash,
            );
        }
        Ok(confirmed_page)
    }

    fn report_hidden_entry(&self, origin: NodeId, position: Position) -> Error {
        let error =
            NodeError::from_violation(format!("it hides this member's entry at {position}"));
        self.record_failure(origin, &error);
        self.build_timeout_error(origin, error)
    }

    /// Fails if `leaves`, which are consecutive, hide an entry up to the newest known one of its stream.
    /// Each request has its own timeout, because their count grows with that of the streams.
    async fn check_own_entries(&self, origin: NodeId, leaves: &[Leaf]) -> Result<(), Error> {
        let (Some(member_id), [first, .., last] | [first @ last]) =
            (self.find_pinned_member(), leaves)
        else {
            return Ok(());
        };
        let mut last_entries = BTreeMap::new();
        let mut streams = BTreeMap::<StreamId, Vec<EntryLocation>>::new();
        for Leaf { position, entry, leaf_hash, .. } in leaves {
            if let Some(entry) = entry.as_ref().filter(|entry| entry.member_id == member_id) {
                let location = EntryLocation { sequence: entry.sequence, position: *position };
                streams.entry(entry.stream_id).or_default().push(location);
                last_entries.insert(entry.stream_id, (location, *leaf_hash));
            }
        }
        for (stream_id, known) in self.0.known_entries.lock().iter() {
            if known.newest.iter().chain(&known.supplied).any(|it| it.position >= first.position) {
                streams.entry(*stream_id).or_default();
            }
            if let Some(locations) = streams.get_mut(stream_id) {
                locations.extend(known.newest.iter().chain(&known.supplied).chain(&known.cursor));
            }
        }
        // C7: earlier entries with this ID are another party's.
        let visible_start = self.cluster().get_epochs().get_member_start(member_id);
        let hashes = leaves.iter().filter(|it| it.is_hash_only() && it.position >= visible_start);
        let page = &PageSummary {
            origin,
            positions: first.position..last.position.next(),
            hash_positions: hashes.map(|leaf| leaf.position).collect(),
        };
        let checks = Vec::from_iter(streams.into_iter().map(|(stream_id, locations)| {
            self.check_stream(StreamKey { member_id, stream_id }, locations, page)
        }));
        let results = futures::stream::iter(checks).buffer_unordered(MAX_CONCURRENT_STREAMS);
        results.try_collect::<()>().await?;
        for (stream_id, (location, leaf_hash)) in last_entries {
            self.record_verified_entry(StreamKey { member_id, stream_id }, location, leaf_hash);
        }
        Ok(())
    }

    /// Fetches entries between those of `locations` until no gap spans a bare hash of `page`.
    async fn check_stream(
        &self,
        stream: StreamKey,
        mut locations: Vec<EntryLocation>,
        page: &PageSummary,
    ) -> Result<(), Error> {
        locations.sort_unstable();
        // The search starts near the later entry, because old ones may be archived.
        let (mut index, mut max_distance) = (0, 1u64);
        while let Some(&upper) = locations.get(index) {
            if page.has_hash_in(upper.position..upper.position.next()) {
                self.discard_lost_entries(stream).await;
                if !self.is_entry_lost(stream, upper) {
                    return Err(self.report_hidden_entry(page.origin, upper.position));
                }
                locations.remove(index);
                continue;
            }
            let lower = locations[..index].last();
            let gap = lower.map_or(0, |lower| lower.sequence.saturating_add(1))..upper.sequence;
            let start = lower.map_or(Position(0), |lower| lower.position);
            if gap.is_empty() || !page.has_hash_in(start..upper.position) {
                (index, max_distance) = (index + 1, if gap.is_empty() { 1 } else { max_distance });
                continue;
            }
            let sequence = match lower {
                Some(lower) if page.positions.contains(&lower.position) => gap.start,
                _ if page.positions.contains(&upper.position) => gap.end - 1,
                _ => gap.start.midpoint(gap.end).max(gap.end.saturating_sub(max_distance)),
            };
            max_distance = max_distance.saturating_mul(2);
            match self.locate_own_entry(stream, sequence, upper).await? {
                Some(location) => locations.insert(index, location),
                None => _ = locations.remove(index),
            }
        }
        let mut streams = self.0.known_entries.lock();
        let known = streams.entry(stream.stream_id).or_default();
        locations.retain(|it| !known.supplied.contains(it) && !known.lost.contains(it));
        let end_index = locations.partition_point(|it| it.position < page.positions.end);
        known.cursor =
            locations.iter().skip(end_index.saturating_sub(1)).take(2).copied().collect();
        known.newest = locations.last().copied().max(known.newest);
        Ok(())
    }

    /// C7: if `sequence` is of a former member with the same ID, returns that member's last entry, at
    /// position 0. Other nodes must confirm it, or the pinned node could hide an entry by a refusal.
    /// Returns `None` if the stream lacks `sequence`, and its entry `successor` is lost.
    async fn locate_own_entry(
        &self,
        stream: StreamKey,
        sequence: u64,
        successor: EntryLocation,
    ) -> Result<Option<EntryLocation>, Error> {
        let locate_entry = |node: Node| async move {
            match node.locate_entry(stream, sequence).await {
                Err(NodeError::Invalid(_)) if self.is_entry_lost(stream, successor) => Ok(None),
                result => result.map(Some),
            }
        };
        let result = self.retry(locate_entry).await;
        let visible_start = self.get_visible_start().0;
        if matches!(result, Err(Error::Refused { .. })) && visible_start > 0 {
            let client = self.get_unpinned_client();
            let former_count = Box::pin(client.count_stream_entries(stream, visible_start)).await?;
            if sequence < former_count {
                return Ok(Some(EntryLocation {
                    sequence: former_count - 1,
                    position: Position(0),
                }));
            }
        }
        result
    }
}

impl Node {
    async fn locate_entry(
        self,
        stream: StreamKey,
        sequence: u64,
    ) -> Result<EntryLocation, NodeError> {
        let query = StreamQuery::Range { from_sequence: sequence, max_count: 1 };
        let entries = self.read_stream(stream, query, CertificateChoice::Newest).await?;
        let entry = entries.first().ok_or_else(|| {
            let stream_id = stream.stream_id;
            NodeError::from_violation(format!("it omits sequence {sequence} of stream {stream_id}"))
        })?;
        Ok(entry.get_location())
    }
}

struct PageSummary {
    origin: NodeId,
    positions: Range<Position>,
    /// Of the leaves without content, ascending.
    hash_positions: Vec<Position>,
}

impl PageSummary {
    fn has_hash_in(&self, range: Range<Position>) -> bool {
        let index = self.hash_positions.partition_point(|position| *position < range.start);
        self.hash_positions.get(index).is_some_and(|position| *position < range.end)
    }
}
