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
use quick_cache::sync::Cache;

use super::pacer::{Interruption, Pacer, StopSignal};
use super::scrubber::MAX_DEFAULT_BYTES_PER_SECOND;
use super::{Ledger, SampledAnswer};
use crate::file_id::FileId;
use crate::worker::lower_thread_priority;

/// A pass ends, and its result is dropped, if nobody has polled it for this long.
const POLL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RUNNING_PASSES: usize = 8;
const MAX_RETAINED_ANSWERS: usize = 256;
/// A step is repeated while its pass is polled. Its error is reported after this many retries.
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
    is_running: bool,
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
    /// By nonce and size. They outlast their passes, because a challenge is repeated once other nodes have answered.
    answers: Arc<Cache<(Digest, u64), SampledAnswer>>,
}

impl CopyVerifier {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self { ledger, passes: Mutex::default(), answers: Cache::new(MAX_RETAINED_ANSWERS).into() }
    }

    /// The first call with `nonce` starts a pass, so no result rests on an earlier read. Does not block.
    pub fn poll_pass(&self, nonce: Digest) -> Result<VerificationProgress, VerificationError> {
        self.poll_challenge(nonce, 0)
    }

    /// The answer of a finished pass, for [`super::LedgerReader::repeat_challenge`].
    pub fn find_answer(&self, nonce: Digest, size: u64) -> Option<SampledAnswer> {
        self.answers.get(&(nonce, size))
    }

    /// Like [`Self::poll_pass`]. The pass ends by answering the challenge for `size`, because its reads of a
    /// slow archive can outlast a request.
    pub fn poll_challenge(
        &self,
        nonce: Digest,
        size: u64,
    ) -> Result<VerificationProgress, VerificationError> {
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
        if passes.values().filter(|it| it.state.lock().is_running).count() >= MAX_RUNNING_PASSES {
            return Err(VerificationError(format!("{MAX_RUNNING_PASSES} passes are running")));
        }
        passes.insert(nonce, self.start_pass(nonce, size)?);
        Ok(VerificationProgress::default())
    }

    fn start_pass(&self, nonce: Digest, size: u64) -> Result<Pass, VerificationError> {
        let outcome = Ok(VerificationProgress::default());
        let state = Arc::new(Mutex::new(PassState {
            polled_at: Instant::now(),
            is_running: true,
            outcome,
        }));
        let (sender, stop) = crossbeam_channel::bounded(0);
        let (ledger, answers) = (self.ledger.clone(), self.answers.clone());
        let mut runner = PassRunner {
            state: state.clone(),
            stop: StopSignal(stop),
            pacer: Pacer::new(MAX_DEFAULT_BYTES_PER_SECOND, Instant::now()),
            verified_bytes: 0,
        };
        let run = move || {
            lower_thread_priority();
            let outcome = match runner.run_pass(&ledger, nonce, size) {
                Ok(answer) => {
                    answers.insert((nonce, size), answer);
                    Ok(VerificationProgress {
                        verified_bytes: runner.verified_bytes,
                        is_finished: true,
                    })
                }
                Err(_) => Err(VerificationError("it was cancelled".into())),
            };
            let mut state = runner.state.lock();
            (state.is_running, state.outcome) = (false, outcome);
        };
        (std::thread::Builder::new().name("verify-copy".into()).spawn(run))
            .map_err(|error| VerificationError(format!("cannot start a thread: {error}")))?;
        Ok(Pass { state, _stop: sender })
    }
}

type RecordRead<'call> = &'call mut dyn FnMut(usize) -> Result<(), Interruption>;

struct PassRunner {
    state: Arc<Mutex<PassState>>,
    stop: StopSignal,
    pacer: Pacer,
    verified_bytes: u64,
}

impl PassRunner {
    /// Returns the answer to the challenge, and fails only with [`Interruption::Stopped`]. It skips the local
    /// tables, which a failed read rebuilds from the segments. An archived one that is denied or hangs is never rebuilt.
    fn run_pass(
        &mut self,
        ledger: &Ledger,
        nonce: Digest,
        size: u64,
    ) -> Result<SampledAnswer, Interruption> {
        // A commit is readable before it is written, and a full disk may never write it.
        let (committed_end, stop) = (ledger.index.read().committed_end, self.stop.clone());
        self.run_step(|_| Ok(ledger.log.wait_until_durable(committed_end)?))?;
        for store in ledger.iter_stores() {
            let archived_files = store.tiers().get_archived_files();
            let tables =
                archived_files.iter_files().filter(|it| matches!(it, FileId::Table { .. }));
            for file in (0..=store.get_checkable_end().segment).map(FileId::Segment).chain(tables) {
                self.run_step(|record_read| store.verify_file(file, &stop, record_read))?;
            }
            self.run_step(|_| Ok(store.restore_manifest_files()?))?;
        }
        self.run_step(|record_read| match size {
            0 => Ok(SampledAnswer { digest: nonce, positions: Vec::new() }),
            _ => ledger.get_reader().hash_samples(nonce, size, record_read),
        })
    }

    /// Repeats `step` until it succeeds. Bytes that it reads again are no progress, so a client still times out.
    fn run_step<T>(
        &mut self,
        step: impl Fn(RecordRead) -> Result<T, Interruption>,
    ) -> Result<T, Interruption> {
        let Self { state, stop, pacer, verified_bytes } = self;
        let check_polled = || {
            (state.lock().polled_at.elapsed() < POLL_TIMEOUT)
                .then_some(())
                .ok_or(Interruption::Stopped)
        };
        let (initial_bytes, mut failure_count) = (*verified_bytes, 0);
        loop {
            let mut total_bytes = initial_bytes;
            let result = step(&mut |byte_count| {
                pacer.limit_rate(byte_count, stop)?;
                total_bytes += byte_count as u64;
                if total_bytes > *verified_bytes {
                    *verified_bytes = total_bytes;
                    state.lock().outcome = Ok(VerificationProgress {
                        verified_bytes: total_bytes,
                        is_finished: false,
                    });
                }
                check_polled()
            });
            let Err(Interruption::Failed(error)) = result else { return result };
            failure_count += 1;
            if failure_count > RETRY_COUNT {
                state.lock().outcome = Err(VerificationError(error.to_string()));
            }
            check_polled().and_then(|()| stop.sleep(RETRY_INTERVAL))?;
        }
    }
}

impl Ledger {
    /// Reads a segment in each tier that should have it, and a table file in the archive.
    fn verify_file(
        &self,
        file: FileId,
        stop: &StopSignal,
        record_read: RecordRead,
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
