//! Limits what requests in progress hold, and reclaims it from callers that take no response.

use std::sync::Arc;

use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::connection::{ConnectionState, find_longest_stalled};
use crate::error::{ApiError, ErrorCode};

pub struct Budget {
    limit: usize,
    /// Names what `limit` counts, in the plural.
    unit: &'static str,
    permits: Arc<Semaphore>,
    /// The connection of each reservation.
    holders: Mutex<Slab<Arc<ConnectionState>>>,
}

impl Budget {
    pub fn new(limit: usize, unit: &'static str) -> Arc<Self> {
        let permits = Arc::new(Semaphore::new(limit));
        Arc::new(Self { limit, unit, permits, holders: Mutex::default() })
    }

    pub fn get_reserved_count(&self) -> usize {
        self.limit - self.permits.available_permits()
    }

    fn acquire_permits(&self, count: usize) -> Option<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_many_owned(count as u32).ok()
    }
}

/// One request's part of a budget. Dropping it returns that.
pub struct Reservation {
    budget: Arc<Budget>,
    holder_index: usize,
    permit: OwnedSemaphorePermit,
}

impl Reservation {
    pub fn new(budget: &Arc<Budget>, connection: Arc<ConnectionState>) -> Self {
        let permit = budget.acquire_permits(0).expect("the semaphore is never closed");
        let holder_index = budget.holders.lock().insert(connection);
        Self { budget: budget.clone(), holder_index, permit }
    }

    /// Closes stalled connections that hold the budget, the longest stall first, until `count` is free.
    pub async fn add_units(&mut self, count: usize) -> Result<(), ApiError> {
        let Budget { limit, unit, holders, .. } = &*self.budget;
        loop {
            if let Some(permit) = self.budget.acquire_permits(count) {
                self.permit.merge(permit);
                return Ok(());
            }
            let stalled = find_longest_stalled(holders.lock().iter().map(|(_, it)| it));
            let stalled = stalled.ok_or_else(|| {
                ErrorCode::Overloaded.with_message(format_args!(
                    "the requests in progress have reached the limit of {limit} {unit}"
                ))
            })?;
            stalled.close_connection().await;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.holders.lock().remove(self.holder_index);
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinHandle;

    use super::*;
    use crate::connection::MIN_STALL_SAMPLE_COUNT;

    /// Holds one unit until its connection is closed.
    async fn spawn_holder(budget: &Arc<Budget>, stalled_sample_count: u32) -> JoinHandle<()> {
        let connection = Arc::new(ConnectionState::new(None));
        (0..stalled_sample_count).for_each(|_| connection.record_sample(true));
        let mut reservation = Reservation::new(budget, connection.clone());
        assert!(reservation.add_units(1).await.is_ok());
        tokio::spawn(connection.run_until_closed(async move {
            let _reservation = reservation;
            std::future::pending::<()>().await
        }))
    }

    #[tokio::test]
    async fn a_stalled_connection_is_closed_only_for_a_request_that_needs_its_units() {
        let (budget, other_budget) = (Budget::new(4, "units"), Budget::new(1, "units"));
        let holders = [
            spawn_holder(&budget, MIN_STALL_SAMPLE_COUNT - 1).await,
            spawn_holder(&budget, MIN_STALL_SAMPLE_COUNT).await,
            spawn_holder(&budget, MIN_STALL_SAMPLE_COUNT + 1).await,
            spawn_holder(&other_budget, MIN_STALL_SAMPLE_COUNT + 2).await,
        ];
        let mut reservation = Reservation::new(&budget, Arc::new(ConnectionState::new(None)));
        for (is_admitted, expected_closed) in [
            (true, [false, false, false, false]),
            (true, [false, false, true, false]),
            (true, [false, true, true, false]),
            (false, [false, true, true, false]),
        ] {
            assert_eq!(reservation.add_units(1).await.is_ok(), is_admitted);
            assert_eq!(holders.each_ref().map(JoinHandle::is_finished), expected_closed);
        }
    }
}
