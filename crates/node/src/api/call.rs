//! What every API method does first: authorize the caller, and wait for a fresh enough ledger.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_api::proto::{EntryRun, Freshness};
use nuvale_storage::{Ledger, LedgerReader, StorageError};
use nuvale_types::{ClientRole, Committee, MemberId, PublicKey};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Status};

use super::connection::Caller;
use super::read_pool::{ReadPermit, ReadPool};
use super::turn_requests::TurnRequests;
use crate::budget::Charge;
use crate::membership::Membership;
use crate::progress::{CommittedSize, SharedStatus};
use crate::security::{BlockedKeys, Event, KeyHolders, ReadRange, SecurityRecorder};

const MAX_WAIT: Duration = Duration::from_secs(10);
/// How often the read barrier tests whether a leader change has discarded its blocks.
const DISCARD_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// What the futures and the timer of a call in progress are charged.
pub const CALL_COST_BYTES: usize = 2 << 10;

/// Clients recognize these words.
const UNLISTED_KEY: &str = "the key is not registered";

/// The ledger that calls read, and what decides whether a call may read it.
pub struct ServedLedger {
    pub ledger: Arc<Ledger>,
    pub membership: Membership,
    pub status: SharedStatus,
    pub committed_size: CommittedSize,
    pub read_pool: ReadPool,
    pub append_read_pool: ReadPool,
    pub security: Arc<SecurityRecorder>,
    pub key_holders: Arc<KeyHolders>,
    pub blocked_keys: Arc<BlockedKeys>,
    pub turn_requests: TurnRequests,
}

impl ServedLedger {
    /// Records the refusal in the security log.
    fn deny_call(&self, caller: &Caller, rule: &str) -> Status {
        self.security.record_event(&caller.source, Event::from_refusal(rule));
        Status::permission_denied(rule)
    }

    /// Also accepts a node's host key, so that its machine needs no client key to learn the epochs.
    pub fn check_key_is_listed(&self, caller: &Caller) -> Result<(), Status> {
        let is_listed = self.membership.get_committee().is_key_listed(&caller.source.key);
        is_listed.then_some(()).ok_or_else(|| self.deny_call(caller, UNLISTED_KEY))
    }

    async fn read_in_pool<T: Send + 'static>(
        &self,
        pool: &ReadPool,
        permit: ReadPermit,
        read: impl FnOnce(LedgerReader<'_>) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, Status> {
        let ledger = self.ledger.clone();
        let result = pool
            .run_read(permit, move |is_awaited| read(ledger.get_interruptible_reader(is_awaited)));
        let result = result.await.ok_or_else(|| Status::internal("the read panicked"))?;
        result.map_err(convert_storage_error)
    }
}

/// A read of the ledger. It may be interrupted and run again.
pub trait Read<T>: Fn(LedgerReader<'_>) -> Result<T, StorageError> + Send + 'static {}

impl<T, F: Fn(LedgerReader<'_>) -> Result<T, StorageError> + Send + 'static> Read<T> for F {}

/// What a method distinguishes among the keys that it accepts.
pub trait CallerRole: Copy + PartialEq {
    fn find_role(committee: &Committee, key: &PublicKey) -> Option<Self>;
}

impl CallerRole for ClientRole {
    fn find_role(committee: &Committee, key: &PublicKey) -> Option<Self> {
        committee.find_role(key)
    }
}

/// One authorized request in progress.
pub struct Call<Role = ClientRole> {
    pub served: Arc<ServedLedger>,
    pub role: Role,
    caller: Arc<Caller>,
    _charge: Charge,
}

impl Call {
    /// Members read only their own payloads.
    pub fn may_read(role: ClientRole, member_id: MemberId) -> bool {
        role == ClientRole::Member(member_id) || matches!(role, ClientRole::Auditor(_))
    }
}

impl<Role: CallerRole> Call<Role> {
    /// Authorizes a request that even a recovering node answers.
    pub fn start_in_any_state<T>(
        served: &Arc<ServedLedger>,
        request: &Request<T>,
    ) -> Result<Self, Status> {
        Self::authorize_caller(served, get_caller(request))
    }

    fn authorize_caller(served: &Arc<ServedLedger>, caller: Arc<Caller>) -> Result<Self, Status> {
        let role = find_role(served, &caller)?;
        let _charge = caller.sessions.try_charge(CALL_COST_BYTES)?;
        Ok(Self { served: served.clone(), role, caller, _charge })
    }

    pub fn start<T>(served: &Arc<ServedLedger>, request: &Request<T>) -> Result<Self, Status> {
        Self::start_for_caller(served, get_caller(request))
    }

    pub fn start_for_caller(
        served: &Arc<ServedLedger>,
        caller: Arc<Caller>,
    ) -> Result<Self, Status> {
        // R1. It comes first, because a recovering node may not know the caller's key yet.
        if !served.status.is_serving() {
            return Err(Status::unavailable("the node is recovering"));
        }
        let call = Self::authorize_caller(served, caller)?;
        call.check_role().map(|()| call)
    }

    /// Fails if a configuration change has retired this node, or revoked or reassigned the caller's key.
    pub fn check_role(&self) -> Result<(), Status> {
        if self.served.membership.is_retired() {
            return Err(Status::unavailable("the configuration no longer lists this node's key"));
        }
        self.require(
            find_role::<Role>(&self.served, &self.caller)? == self.role,
            "the key's role has changed",
        )
    }

    pub fn require(&self, is_allowed: bool, rule: &str) -> Result<(), Status> {
        is_allowed.then_some(()).ok_or_else(|| self.deny_call(rule))
    }

    pub fn deny_call(&self, rule: &str) -> Status {
        self.served.deny_call(&self.caller, rule)
    }

    pub fn record_runs(
        &self,
        method: &'static str,
        member_id: Option<MemberId>,
        runs: &[EntryRun],
    ) {
        if let (Some(first), Some(last)) = (runs.first(), runs.last()) {
            let positions = first.first_position..last.first_position + last.entries.len() as u64;
            self.record_read(
                method,
                member_id,
                positions,
                runs.iter().map(|run| run.entries.len()).sum(),
            );
        }
    }

    pub fn get_key(&self) -> &PublicKey {
        &self.caller.source.key
    }

    pub fn record_event(&self, event: Event) {
        self.served.security.record_event(&self.caller.source, event);
    }

    /// Records a response that has `entry_count` payloads within `positions`. Those without any are not logged.
    pub fn record_read(
        &self,
        method: &'static str,
        member_id: Option<MemberId>,
        positions: Range<u64>,
        entry_count: usize,
    ) {
        if entry_count > 0 {
            let range = Some(ReadRange::new(positions, entry_count as u64));
            self.served.security.record_read(
                &self.caller.source,
                Event::Read { method, member_id },
                range,
            );
        }
    }

    /// P3: waits until the ledger has at least the size that the client asks for.
    pub async fn wait_for_size(&self, freshness: Freshness) -> Result<(), Status> {
        let size = freshness.known_size.max(freshness.min_size);
        let committed_size = &self.served.committed_size;
        let wait = get_wait(freshness);
        if committed_size.get_size() < size
            && timeout(wait, committed_size.wait_for_size(size)).await.is_err()
        {
            return Err(Status::unavailable(format!("the node has fewer than {size} entries")));
        }
        self.check_role()
    }

    /// The read barrier: waits until the blocks that are validated now are readable or discarded. Another
    /// node may have acknowledged their entries already.
    pub async fn wait_for_validated_blocks(&self, freshness: Freshness) -> Result<(), Status> {
        let get_validated_size = || {
            let status = self.served.status.get_status();
            status.committed_size + status.uncommitted_entry_count
        };
        let wait = async {
            let mut size = get_validated_size();
            let committed_size = &self.served.committed_size;
            while timeout(DISCARD_POLL_INTERVAL, committed_size.wait_for_size(size)).await.is_err()
            {
                size = size.min(get_validated_size());
            }
        };
        timeout(get_wait(freshness), wait).await.map_err(|_| {
            Status::unavailable("the node cannot tell whether its newest blocks are committed")
        })
    }

    /// Shortens a page while other keys hold most of the memory, so that it need not wait for them.
    pub fn limit_page_bytes(&self, max_bytes: usize) -> usize {
        self.caller.responses.limit_reservation(max_bytes)
    }

    /// Runs `read` in the read pool, within the caller's share of it. It starts once the caller has
    /// taken enough of its responses to be given one of `max_bytes`. The caller controls that delay, so its
    /// role is checked again afterwards. The committee changes before a block of its epoch is readable.
    pub async fn read_ledger<T: Send + 'static>(
        &self,
        max_bytes: usize,
        read: impl Read<T>,
    ) -> Result<T, Status> {
        let (served, caller) = (self.served.clone(), self.caller.clone());
        // A task of its own, because a connection whose socket is full does not poll its calls, and
        // must not keep the permits that the key's other connections need.
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            // In this order, a backlog of reads holds no memory that a read from memory needs.
            let permit = caller.reads.acquire_permit().await;
            let reservation = caller.responses.wait_for_charge(max_bytes).await;
            served
                .read_in_pool(&served.read_pool, permit, move |reader| {
                    Ok((read(reader)?, reservation))
                })
                .await
        }));
        let (value, _) = task.await.map_err(|error| Status::internal(error.to_string()))??;
        self.check_role().map(|()| value)
    }

    /// Like [`Call::read_ledger`] for a `read` that takes microseconds if its data is in memory.
    /// It then runs on this thread, which costs this thread less than a hand-over does. A key that
    /// has exhausted its `inline_reads` uses the pool, so that it cannot starve the thread's other connections.
    pub async fn read_briefly<T: Send + 'static>(
        &self,
        max_bytes: usize,
        read: impl Read<T>,
    ) -> Result<T, Status> {
        drop(self.caller.responses.wait_for_charge(max_bytes).await);
        let budget = &self.caller.inline_reads;
        let result = budget.try_run_read(Instant::now, || self.read_from_memory(&read));
        match result.transpose()?.flatten() {
            Some(value) => self.check_role().map(|()| value),
            None => self.read_ledger(max_bytes, read).await,
        }
    }

    /// Like [`Call::read_briefly`], and never waits for a client's reads or their responses.
    pub async fn read_for_append<T: Send + 'static>(
        &self,
        read: impl Read<T>,
    ) -> Result<T, Status> {
        match self.read_from_memory(&read)? {
            Some(value) => Ok(value),
            None => self.read_in_append_pool(read).await,
        }
    }

    /// Like [`Call::read_for_append`], and uses the pool once the key has exhausted its `inline_lookups`.
    pub async fn read_for_lookup<T: Send + 'static>(
        &self,
        read: impl Read<T>,
    ) -> Result<T, Status> {
        let budget = &self.caller.inline_lookups;
        let result = budget.try_run_read(Instant::now, || self.read_from_memory(&read));
        match result.transpose()?.flatten() {
            Some(value) => Ok(value),
            None => self.read_in_append_pool(read).await,
        }
        .and_then(|value| self.check_role().map(|()| value))
    }

    async fn read_in_append_pool<T: Send + 'static>(
        &self,
        read: impl Read<T>,
    ) -> Result<T, Status> {
        let permit = self.caller.reads_for_appends.acquire_permit().await;
        self.served.read_in_pool(&self.served.append_read_pool, permit, read).await
    }

    /// Returns `None` if `read` needs the disk.
    pub fn read_from_memory<T>(&self, read: &impl Read<T>) -> Result<Option<T>, Status> {
        match read(self.served.ledger.get_interruptible_reader(&|| false)) {
            Err(StorageError::Interrupted) => Ok(None),
            result => result.map(Some).map_err(convert_storage_error),
        }
    }
}

pub fn get_wait(freshness: Freshness) -> Duration {
    Duration::from_millis(freshness.wait_ms.into()).min(MAX_WAIT)
}

fn get_caller<T>(request: &Request<T>) -> Arc<Caller> {
    request.extensions().get::<Arc<Caller>>().expect("every connection has a caller").clone()
}

fn find_role<Role: CallerRole>(served: &ServedLedger, caller: &Caller) -> Result<Role, Status> {
    if served.blocked_keys.contains(&caller.source.key) {
        return Err(served.deny_call(caller, "the operator of this node has blocked the key"));
    }
    Role::find_role(&served.membership.get_committee(), &caller.source.key)
        .ok_or_else(|| served.deny_call(caller, UNLISTED_KEY))
}

/// The cause goes to the node's log. It names files, which are no concern of a client.
fn convert_storage_error(error: StorageError) -> Status {
    if matches!(
        error,
        StorageError::MissingHistory
            | StorageError::IncompleteEnvelopeIndex
            | StorageError::IncompleteKeyIndex
    ) {
        return Status::unavailable(error.to_string());
    }
    tracing::warn!(%error, "cannot read the ledger");
    let cause = match error {
        StorageError::Archive(error) => format!(" from its archive ({})", error.fault),
        _ => String::new(),
    };
    Status::unavailable(format!(
        "the node cannot read this part of the ledger{cause}: ask another node"
    ))
}
