//! J5: reads every segment and archived table on request, before an operator relies on this copy.
//!
//! A pass reports damage like the scrubber. So once it has ended, a ledger without known damage is complete.
//! The passes of one nonce form a *verification*, and each skips the sealed files that an earlier one has read.
//! It ends at any wipe, join or restore, and at damage after its first pass. A restart only interrupts it.

mod pass;
mod progress;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::Sender;
use nuvale_types::Digest;
use parking_lot::Mutex;

use self::pass::PassRunner;
use self::progress::VerifiedFiles;
use super::pacer::StopSignal;
use super::{Ledger, SampledAnswer, StorageStatus};

const MAX_VERIFICATIONS: usize = 64;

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
    /// The samples are among this many entries.
    size: u64,
    state: Arc<Mutex<PassState>>,
    /// Dropping it stops the thread, which is not joined because the archive may hang.
    stop: Option<Sender<Infallible>>,
}

struct Verification {
    pass: Pass,
    files: Arc<Mutex<VerifiedFiles>>,
    /// The result of [`CopyVerifier::find_copy_id`] when a pass first was complete.
    copy_id: Option<u64>,
}

pub struct CopyVerifier {
    ledger: Arc<Ledger>,
    /// Of the file with the progress of the newest verification.
    name: String,
    max_running_passes: usize,
    /// By nonce.
    verifications: Mutex<HashMap<Digest, Verification>>,
}

impl CopyVerifier {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self::with_name(ledger, "operator".into(), MAX_VERIFICATIONS)
    }

    /// Each verifier of `ledger` needs another file name `name`.
    pub fn with_name(ledger: Arc<Ledger>, name: String, max_running_passes: usize) -> Self {
        Self { ledger, name, max_running_passes, verifications: Mutex::default() }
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
        let (mut files, mut copy_id, mut is_first) = (Arc::default(), None, true);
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
            is_first = known.copy_id.is_none();
        }
        self.admit_pass(&mut verifications)?;
        let pass = self.start_pass(nonce, size, files.clone(), is_first)?;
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
        files: Arc<Mutex<VerifiedFiles>>,
        is_first: bool,
    ) -> Result<Pass, VerificationError> {
        let state = Arc::new(Mutex::new(PassState {
            polled_at: Instant::now(),
            is_running: true,
            outcome: Ok(VerificationProgress::default()),
            answer: None,
        }));
        let (sender, stop) = crossbeam_channel::bounded(0);
        let runner = PassRunner {
            ledger: self.ledger.clone(),
            nonce,
            size,
            state: state.clone(),
            stop: StopSignal(stop),
            files,
            saved_name: is_first.then(|| self.name.clone()),
            verified_bytes: 0.into(),
        };
        (std::thread::Builder::new().name("verify-copy".into()).spawn(|| runner.run()))
            .map_err(|error| VerificationError(format!("cannot start a thread: {error}")))?;
        Ok(Pass { size, state, stop: Some(sender) })
    }
}

impl StorageStatus {
    /// Whether known damage, on the disk or in the archive, is not yet repaired.
    pub fn has_damage(&self) -> bool {
        self.has_local_damage() || self.archive.is_some_and(|it| it.damaged_file_count > 0)
    }
}
