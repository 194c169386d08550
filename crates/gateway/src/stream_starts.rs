//! Orders the requests that compete for a member's last streams.
//!
//! An entry that was sent has an unknown outcome even at `max_streams_per_member`, because it can commit once
//! operators raise that limit. A request that waits for its competitors is instead rejected before it sends anything.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use nuvale_client::Client;
use nuvale_types::StreamId;
use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

#[derive(Default)]
pub struct StreamStarts {
    /// Shared by the requests for which the limit has room.
    turns: RwLock<()>,
    starting_ids: parking_lot::Mutex<Vec<Weak<StreamId>>>,
}

/// Held until the stream's first entry has an outcome.
pub struct StartPermit<'starts> {
    _stream_id: Arc<StreamId>,
    _shared_turn: Option<RwLockReadGuard<'starts, ()>>,
    _exclusive_turn: Option<RwLockWriteGuard<'starts, ()>>,
}

impl StreamStarts {
    /// For a request with sequence number 0. A false list of streams changes only the order of requests.
    pub async fn acquire_permit(&self, client: &Client, stream_id: StreamId) -> StartPermit<'_> {
        let (mut shared_turn, mut exclusive_turn) = (Some(self.turns.read().await), None);
        let shared_id = Arc::new(stream_id);
        let competitor_ids = self.register_start(&shared_id);
        if competitor_ids.len() > 1 {
            let ids = client.list_claimed_streams(stream_id).await.unwrap_or_default();
            let committee = client.cluster().get_committee();
            let limit = committee.configuration().limits.max_streams_per_member as usize;
            let is_decided =
                ids.contains(&stream_id) || committee.count_limited_streams(&ids) >= limit;
            if !is_decided && committee.count_limited_streams(ids.union(&competitor_ids)) > limit {
                shared_turn = None;
                exclusive_turn = Some(self.turns.write().await);
            }
        }
        StartPermit {
            _stream_id: shared_id,
            _shared_turn: shared_turn,
            _exclusive_turn: exclusive_turn,
        }
    }

    /// Returns the streams of all requests that hold or await a permit.
    fn register_start(&self, stream_id: &Arc<StreamId>) -> BTreeSet<StreamId> {
        let mut starting_ids = self.starting_ids.lock();
        starting_ids.retain(|it| it.strong_count() > 0);
        starting_ids.push(Arc::downgrade(stream_id));
        starting_ids.iter().filter_map(|it| Some(*it.upgrade()?)).collect()
    }
}
