//! One component of a host stops, while the rest keeps running.

use nuvale_consensus::Timestamp;

use super::{Event, Host, Job};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hang {
    /// No write of the log completes.
    Log,
    /// The enclave takes no request and sends no response.
    Enclave,
    /// Neither the log nor the statement store can write, also after a restart.
    FullDisk,
}

impl Hang {
    fn blocks_job(self, job: &Job) -> bool {
        match self {
            Self::Log => matches!(job, Job::SyncLog { .. }),
            Self::Enclave => matches!(job, Job::EnclaveRequest(..) | Job::EnclaveResponse(..)),
            Self::FullDisk => matches!(job, Job::SyncLog { .. } | Job::StoreStatements(_)),
        }
    }
}

impl Host {
    pub fn is_hung(&self, hang: Hang, now: Timestamp) -> bool {
        self.hang_end_times.get(&hang).is_some_and(|end_time| *end_time > now)
    }

    /// When the hangs end that block `event` at `now`, or `None` if none does.
    pub(super) fn find_resume_time(&self, event: &Event, now: Timestamp) -> Option<Timestamp> {
        let Event::FinishJob(job) = event else { return None };
        let hangs = self.hang_end_times.iter().filter(|(hang, _)| hang.blocks_job(job));
        hangs.map(|(_, end_time)| *end_time).max().filter(|end_time| *end_time > now)
    }

    /// The jobs that hangs have deferred finish at `now`, in their order.
    pub fn end_hangs(&mut self, now: Timestamp) {
        for end_time in std::mem::take(&mut self.hang_end_times).into_values() {
            let Some(process) = &mut self.process else { return };
            let keys = (end_time, 0)..=(end_time, u64::MAX);
            let is_job = |_: &_, event: &mut Event| matches!(event, Event::FinishJob(_));
            let deferred: Vec<_> = process.events.extract_if(keys, is_job).collect();
            deferred.into_iter().for_each(|(_, event)| self.schedule_event(now, event));
        }
    }
}
