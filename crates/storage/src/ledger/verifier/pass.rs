//! One pass of a verification: its threads read the files that earlier passes have not, and then the samples.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use nuvale_types::Digest;
use parking_lot::Mutex;

use super::progress::VerifiedFiles;
use super::{PassState, VerificationError, VerificationProgress};
use crate::file_id::FileId;
use crate::ledger::check::skip_unreadable_rows;
use crate::ledger::pacer::{BACKGROUND_READ_BYTES, Interruption, StopSignal};
use crate::ledger::{Ledger, SampledAnswer};
use crate::log::WriteWatch;
use crate::worker::lower_thread_priority;

/// A pass ends if nobody has polled it for this long.
const POLL_TIMEOUT: Duration = Duration::from_secs(30);
/// A step is repeated while its pass is polled. Its error is reported after this many retries.
const RETRY_COUNT: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// One thread leaves the disk idle while it checks what it has read: see `journal/history-operations.md`.
const READER_COUNT: usize = 4;
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

type RecordRead<'call> = &'call mut dyn FnMut(usize) -> Result<(), Interruption>;

pub(super) struct PassRunner {
    pub ledger: Arc<Ledger>,
    pub nonce: Digest,
    pub size: u64,
    pub state: Arc<Mutex<PassState>>,
    pub stop: StopSignal,
    pub files: Arc<Mutex<VerifiedFiles>>,
    /// The file from which the pass resumes, and in which it saves `files`. Only a verification's first pass has one.
    pub saved_name: Option<String>,
    pub verified_bytes: AtomicU64,
}

impl PassRunner {
    pub fn run(self) {
        lower_thread_priority();
        let answer = self.run_pass().ok();
        let (verified_bytes, is_finished) = (self.verified_bytes.into_inner(), answer.is_some());
        let mut state = self.state.lock();
        state.outcome = Ok(VerificationProgress { verified_bytes, is_finished });
        (state.is_running, state.answer) = (false, answer);
    }

    /// Returns the answer to the challenge, and fails only with [`Interruption::Stopped`].
    fn run_pass(&self) -> Result<SampledAnswer, Interruption> {
        let (ledger, nonce) = (&*self.ledger, self.nonce);
        // A commit is readable before it is written, and a full disk may never write it.
        let committed_end = ledger.index.read().committed_end;
        self.run_step(|_| Ok(ledger.log.wait_until_durable(committed_end)?))?;
        if let Some(name) = &self.saved_name {
            let saved = self.run_step(|_| Ok(VerifiedFiles::load(ledger, name, nonce)?))?;
            self.files.lock().replace_if_empty(saved);
        }
        let result = ledger.iter_stores().try_for_each(|store| self.verify_store(store));
        self.save_files();
        result?;
        self.run_step(|record_read| match self.size {
            0 => Ok(SampledAnswer { digest: nonce, positions: Vec::new() }),
            size => ledger.get_reader().hash_samples(nonce, size, record_read),
        })
    }

    /// It skips the local tables, which a failed read rebuilds from the segments. An archived one that is denied or
    /// hangs is never rebuilt.
    fn verify_store(&self, store: &Ledger) -> Result<(), Interruption> {
        let last_index = store.get_checkable_end().segment;
        let archived_files = store.tiers().get_archived_files();
        let tables = archived_files.iter_files().filter(|it| matches!(it, FileId::Table { .. }));
        let files = (0..=last_index).map(FileId::Segment).chain(tables);
        let files = Mutex::new(files.filter(|file| !self.files.lock().contains_file(store, *file)));
        let (take_file, saved_at) = (|| files.lock().next(), Mutex::new(Instant::now()));
        let verify_files = || {
            while let Some(file) = take_file() {
                let identity = self.run_step(|record_read| {
                    let identity = store.identify_file(file)?;
                    Ok(store.verify_file(file, &self.stop, record_read)?.then_some(identity))
                })?;
                // The last segment may grow.
                if let Some(identity) = identity.filter(|_| file != FileId::Segment(last_index)) {
                    self.files.lock().insert_file(store, file, identity);
                }
                if let Some(mut time) =
                    saved_at.try_lock().filter(|it| it.elapsed() > SAVE_INTERVAL)
                {
                    self.save_files();
                    *time = Instant::now();
                }
            }
            Ok::<_, Interruption>(())
        };
        thread::scope(|scope| {
            // The threads inherit the priority. Fewer of them only take longer.
            let spawn_reader = |_| thread::Builder::new().spawn_scoped(scope, verify_files).ok();
            let readers = Vec::from_iter((1..READER_COUNT).filter_map(spawn_reader));
            verify_files()?;
            readers.into_iter().try_for_each(|it| it.join().expect("a reader has panicked"))
        })?;
        self.run_step(|_| Ok(store.restore_manifest_files()?))
    }

    /// A failure only makes a restart read more.
    fn save_files(&self) {
        let Some(name) = &self.saved_name else { return };
        let files = self.files.lock().clone();
        if let Err(error) = files.save(&self.ledger, name, self.nonce) {
            tracing::warn!(%error, "cannot save the progress of a verification");
        }
    }

    /// Repeats `step` until it succeeds. Bytes that it reads again are no progress, so a client still times out.
    fn run_step<T>(
        &self,
        step: impl Fn(RecordRead) -> Result<T, Interruption>,
    ) -> Result<T, Interruption> {
        let check_polled = || {
            let is_polled = self.state.lock().polled_at.elapsed() < POLL_TIMEOUT;
            is_polled.then_some(()).ok_or(Interruption::Stopped)
        };
        let (mut max_step_bytes, mut failure_count, mut watch) = (0, 0, WriteWatch::default());
        loop {
            let mut step_bytes = 0;
            let result = step(&mut |byte_count| {
                let previous_read_count = step_bytes / BACKGROUND_READ_BYTES;
                step_bytes += byte_count;
                if step_bytes / BACKGROUND_READ_BYTES > previous_read_count {
                    self.ledger.log.yield_to_write(&mut watch);
                    self.stop.sleep(Duration::ZERO)?;
                }
                if step_bytes > max_step_bytes {
                    let new_bytes = (step_bytes - max_step_bytes) as u64;
                    max_step_bytes = step_bytes;
                    let mut state = self.state.lock();
                    let verified_bytes =
                        self.verified_bytes.fetch_add(new_bytes, Ordering::Relaxed) + new_bytes;
                    state.outcome = Ok(VerificationProgress { verified_bytes, is_finished: false });
                }
                check_polled()
            });
            let Err(Interruption::Failed(error)) = result else { return result };
            failure_count += 1;
            if failure_count > RETRY_COUNT {
                self.state.lock().outcome = Err(VerificationError(error.to_string()));
            }
            check_polled().and_then(|()| self.stop.sleep(RETRY_INTERVAL))?;
        }
    }
}

impl Ledger {
    /// Reads a segment in each tier that should have it, and a table file in the archive. Returns whether it is intact.
    fn verify_file(
        &self,
        file: FileId,
        stop: &StopSignal,
        record_read: RecordRead,
    ) -> Result<bool, Interruption> {
        let mut is_intact = true;
        if let Some(index) = file.as_segment() {
            skip_unreadable_rows(self.check_row_order(index))?;
        }
        if file.as_segment().is_some() && !self.tiers().is_evicted(file) {
            is_intact &= self.check_file(file, &mut |bytes| record_read(bytes.len()))?;
        }
        if let Some(archive) = self.tiers().find_archive(file) {
            is_intact &= self.verify_object(archive, file, stop, record_read)?.is_none();
        }
        Ok(is_intact)
    }
}
