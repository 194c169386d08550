//! J5: reads every segment and archived table on request, before an operator relies on this copy.
//!
//! A pass reports damage like the scrubber. So once it has ended, a ledger without known damage is complete.
//! The passes of one nonce form a *verification*, and each skips the sealed files that an earlier one has read.
//! It exists only in memory, so it ends at any wipe, join or restore. Later damage ends it too.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use nuvale_types::Digest;
use parking_lot::Mutex;

use super::pacer::{Interruption, Pacer, StopSignal};
use super::scrubber::MAX_DEFAULT_BYTES_PER_SECOND;
use super::{Ledger, SampledAnswer, StorageStatus};
use crate::archive::{Branch, FileSet};
use crate::file_id::FileId;
use crate::worker::lower_thread_priority;

/// A pass ends if nobody has polled it for this long.
const POLL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_VERIFICATIONS: usize = 64;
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
    answer: Option<SampledAnswer>,
}

struct Pass {
    size: u64,
    state: Arc<Mutex<PassState>>,
    /// Dropping it stops the thread, which is not joined because the archive may hang.
    stop: Option<Sender<Infallible>>,
}

/// The files that a verification has read, by the index of their store.
type VerifiedFiles = Arc<Mutex<HashMap<usize, FileSet>>>;

struct Verification {
    pass: Pass,
    files: VerifiedFiles,
    /// The result of [`CopyVerifier::find_copy_id`] when a pass first was complete.
    copy_id: Option<u64>,
}

pub struct CopyVerifier {
    ledger: Arc<Ledger>,
    max_running_passes: usize,
    /// By nonce.
    verifications: Mutex<HashMap<Digest, Verification>>,
}

impl CopyVerifier {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self::with_max_passes(ledger, MAX_VERIFICATIONS)
    }

    pub fn with_max_passes(ledger: Arc<Ledger>, max_running_passes: usize) -> Self {
        Self { ledger, max_running_passes, verifications: Mutex::default() }
    }

    /// The first call with `nonce` starts a pass, so no result rests on an earlier read. Does not block.
    pub fn poll_pass(&self, nonce: Digest) -> Result<VerificationProgress, VerificationError> {
        self.poll_challenge(nonce, 0)
    }

    /// The answer of a finished pass, for [`super::LedgerReader::repeat_challenge`].
    pub fn find_answer(&self, nonce: Digest, size: u64) -> Option<SampledAnswer> {
        let verifications = self.verifications.lock();
        let pass = &verifications.get(&nonce).filter(|it| it.pass.size == size)?.pass;
        pass.state.lock().answer.clone()
    }

    /// Like [`Self::poll_pass`]. The pass ends by answering the challenge for `size`, because its reads of a
    /// slow archive can outlast a request. Another size starts another pass.
    pub fn poll_challenge(
        &self,
        nonce: Digest,
        size: u64,
    ) -> Result<VerificationProgress, VerificationError> {
        let mut verifications = self.verifications.lock();
        let (mut files, mut copy_id) = Default::default();
        if let Some(known) = verifications.get_mut(&nonce) {
            let mut state = known.pass.state.lock();
            let current_id = self.find_copy_id();
            let is_changed = known.copy_id.zip(current_id).is_some_and(|(old, new)| old != new);
            if is_changed || known.pass.size != size {
                known.pass.stop = None;
            } else if known.pass.stop.is_some() && (state.is_running || state.answer.is_some()) {
                state.polled_at = Instant::now();
                known.copy_id = known.copy_id.or(current_id.filter(|_| state.answer.is_some()));
                return state.outcome.clone();
            }
            // One thread at a time, however often the size changes.
            if state.is_running {
                return Ok(VerificationProgress::default());
            }
            if !is_changed {
                (files, copy_id) = (known.files.clone(), known.copy_id);
            }
        }
        self.admit_pass(&mut verifications)?;
        let pass = self.start_pass(nonce, size, VerifiedFiles::clone(&files))?;
        verifications.insert(nonce, Verification { pass, files, copy_id });
        Ok(VerificationProgress::default())
    }

    /// Changes with each damage, which suggests more that nothing has read. `None` until that is repaired.
    fn find_copy_id(&self) -> Option<u64> {
        let status = self.ledger.get_status();
        let archive_count = status.archive.map_or(0, |archive| archive.count_damage_events());
        (!status.has_damage()).then_some(status.found_damage_total + archive_count)
    }

    /// Fails unless another pass may start. Forgets the oldest verification if there are too many.
    fn admit_pass(
        &self,
        verifications: &mut HashMap<Digest, Verification>,
    ) -> Result<(), VerificationError> {
        if self.ledger.find_history_status().is_some_and(|history| !history.is_complete) {
            return Err(VerificationError("it has not yet fetched the whole history".into()));
        }
        let mut idle = Vec::new();
        for (nonce, verification) in verifications.iter() {
            let state = verification.pass.state.lock();
            idle.extend((!state.is_running).then_some((state.polled_at, *nonce)));
        }
        if verifications.len() - idle.len() >= self.max_running_passes {
            return Err(VerificationError(format!(
                "{} passes are running",
                self.max_running_passes
            )));
        }
        let oldest = idle.iter().min().filter(|_| verifications.len() >= MAX_VERIFICATIONS);
        oldest.iter().for_each(|(_, nonce)| drop(verifications.remove(nonce)));
        Ok(())
    }

    fn start_pass(
        &self,
        nonce: Digest,
        size: u64,
        files: VerifiedFiles,
    ) -> Result<Pass, VerificationError> {
        let state = Arc::new(Mutex::new(PassState {
            polled_at: Instant::now(),
            is_running: true,
            outcome: Ok(VerificationProgress::default()),
            answer: None,
        }));
        let ((sender, stop), ledger) = (crossbeam_channel::bounded(0), self.ledger.clone());
        let mut runner = PassRunner {
            state: state.clone(),
            stop: StopSignal(stop),
            pacer: Pacer::new(MAX_DEFAULT_BYTES_PER_SECOND, Instant::now()),
            verified_bytes: 0,
        };
        let run = move || {
            lower_thread_priority();
            let answer = runner.run_pass(&ledger, &files, nonce, size).ok();
            let (verified_bytes, is_finished) = (runner.verified_bytes, answer.is_some());
            let mut state = runner.state.lock();
            state.outcome = Ok(VerificationProgress { verified_bytes, is_finished });
            (state.is_running, state.answer) = (false, answer);
        };
        (std::thread::Builder::new().name("verify-copy".into()).spawn(run))
            .map_err(|error| VerificationError(format!("cannot start a thread: {error}")))?;
        Ok(Pass { size, state, stop: Some(sender) })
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
        verified_files: &VerifiedFiles,
        nonce: Digest,
        size: u64,
    ) -> Result<SampledAnswer, Interruption> {
        // A commit is readable before it is written, and a full disk may never write it.
        let (committed_end, stop) = (ledger.index.read().committed_end, self.stop.clone());
        self.run_step(|_| Ok(ledger.log.wait_until_durable(committed_end)?))?;
        for (index, store) in ledger.iter_stores().enumerate() {
            let known_files = verified_files.lock().entry(index).or_default().clone();
            let last_index = store.get_checkable_end().segment;
            let archived_files = store.tiers().get_archived_files();
            let tables =
                archived_files.iter_files().filter(|it| matches!(it, FileId::Table { .. }));
            let files = (0..=last_index).map(FileId::Segment).chain(tables);
            for file in files.filter(|file| !known_files.contains(*file)) {
                self.run_step(|record_read| store.verify_file(file, &stop, record_read))?;
                // The last segment may grow.
                if file != FileId::Segment(last_index) {
                    verified_files.lock().entry(index).or_default().insert(file, Branch::ROOT);
                }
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

impl StorageStatus {
    /// Whether known damage, on the disk or in the archive, is not yet repaired.
    pub fn has_damage(&self) -> bool {
        self.has_local_damage() || self.archive.is_some_and(|it| it.damaged_file_count > 0)
    }
}
