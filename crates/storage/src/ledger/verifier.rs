//! J5: reads every segment and archived table on request, before an operator relies on this copy.
//!
//! A pass reports damage like the scrubber. So once it has ended, a ledger without known damage is complete.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use nuvale_types::Digest;
use parking_lot::Mutex;

use super::Ledger;
use super::pacer::{Interruption, Pacer, StopSignal};
use super::scrubber::MAX_DEFAULT_BYTES_PER_SECOND;
use crate::file_id::FileId;
use crate::worker::lower_thread_priority;

/// A pass ends, and its result is dropped, if nobody has polled it for this long.
const POLL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RUNNING_PASSES: usize = 8;
const RETRY_COUNT: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VerificationProgress {
    pub verified_bytes: u64,
    pub is_finished: bool,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot verify the node's copy: {0}")]
pub struct VerificationError(String);

struct PassState {
    polled_at: Instant,
    outcome: Result<VerificationProgress, VerificationError>,
}

struct Pass {
    state: Arc<Mutex<PassState>>,
    /// Dropping it stops the thread, which is not joined because the archive may hang.
    _stop: Sender<Infallible>,
}

pub struct CopyVerifier {
    ledger: Arc<Ledger>,
    passes: Mutex<HashMap<Digest, Pass>>,
}

impl CopyVerifier {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self { ledger, passes: Mutex::default() }
    }

    /// The first call with `nonce` starts a pass, so no result rests on an earlier read. Does not block.
    pub fn poll_pass(&self, nonce: Digest) -> Result<VerificationProgress, VerificationError> {
        let mut passes = self.passes.lock();
        passes.retain(|_, pass| pass.state.lock().polled_at.elapsed() < POLL_TIMEOUT);
        if let Some(pass) = passes.get(&nonce) {
            let mut state = pass.state.lock();
            state.polled_at = Instant::now();
            return state.outcome.clone();
        }
        if self.ledger.find_history_status().is_some_and(|history| !history.is_complete) {
            return Err(VerificationError("it has not yet fetched the whole history".into()));
        }
        let is_running =
            |it: &&Pass| it.state.lock().outcome.as_ref().is_ok_and(|it| !it.is_finished);
        if passes.values().filter(is_running).count() >= MAX_RUNNING_PASSES {
            return Err(VerificationError(format!("{MAX_RUNNING_PASSES} passes are running")));
        }
        passes.insert(nonce, self.start_pass()?);
        Ok(VerificationProgress::default())
    }

    fn start_pass(&self) -> Result<Pass, VerificationError> {
        let outcome = Ok(VerificationProgress::default());
        let state = Arc::new(Mutex::new(PassState { polled_at: Instant::now(), outcome }));
        let (sender, stop) = crossbeam_channel::bounded(0);
        let (ledger, thread_state) = (self.ledger.clone(), state.clone());
        let run = move || {
            lower_thread_priority();
            let result = run_pass(&ledger, &thread_state, &StopSignal(stop));
            thread_state.lock().outcome = match result {
                Ok(verified_bytes) => {
                    Ok(VerificationProgress { verified_bytes, is_finished: true })
                }
                Err(Interruption::Stopped) => Err(VerificationError("it was cancelled".into())),
                Err(Interruption::Failed(error)) => Err(VerificationError(error.to_string())),
            };
        };
        (std::thread::Builder::new().name("verify-copy".into()).spawn(run))
            .map_err(|error| VerificationError(format!("cannot start a thread: {error}")))?;
        Ok(Pass { state, _stop: sender })
    }
}

/// Returns the number of bytes read. It skips the local tables, which a failed read rebuilds from the
/// segments. An archived one that is denied or hangs is never rebuilt.
fn run_pass(
    ledger: &Ledger,
    state: &Mutex<PassState>,
    stop: &StopSignal,
) -> Result<u64, Interruption> {
    let mut pacer = Pacer::new(MAX_DEFAULT_BYTES_PER_SECOND, Instant::now());
    let mut record_read = |byte_count| {
        pacer.limit_rate(byte_count, stop)?;
        let mut state = state.lock();
        state.outcome =
            Ok(VerificationProgress { verified_bytes: pacer.total_bytes, is_finished: false });
        (state.polled_at.elapsed() < POLL_TIMEOUT).then_some(()).ok_or(Interruption::Stopped)
    };
    // A commit is readable before it is written, and a full disk may never write it.
    let committed_end = ledger.index.read().committed_end;
    let wait_for_log = || ledger.log.wait_until_durable(committed_end);
    (0..RETRY_COUNT).fold(wait_for_log(), |result, _| result.or_else(|_| wait_for_log()))?;
    for store in ledger.iter_stores() {
        let archived_files = store.tiers().get_archived_files();
        let tables = archived_files.iter_files().filter(|it| matches!(it, FileId::Table { .. }));
        for file in (0..=store.get_checkable_end().segment).map(FileId::Segment).chain(tables) {
            let mut result = store.verify_file(file, stop, &mut record_read);
            for _ in 0..RETRY_COUNT {
                if let Err(Interruption::Failed(_)) = result {
                    stop.sleep(RETRY_INTERVAL)?;
                    result = store.verify_file(file, stop, &mut record_read);
                }
            }
            result?;
        }
    }
    Ok(pacer.total_bytes)
}

impl Ledger {
    /// Reads a segment in each tier that should have it, and a table file in the archive.
    fn verify_file(
        &self,
        file: FileId,
        stop: &StopSignal,
        record_read: &mut impl FnMut(usize) -> Result<(), Interruption>,
    ) -> Result<(), Interruption> {
        if file.as_segment().is_some() && !self.tiers().is_evicted(file) {
            self.check_file(file, &mut |bytes| record_read(bytes.len()))?;
        }
        if let Some(archive) = self.tiers().find_archive(file) {
            self.verify_object(archive, file, stop, record_read)?;
        }
        Ok(())
    }
}
