//! Finds the seconds in which a generator thread had no time to spare.

use std::time::{Duration, Instant};

use nuvale_api::turn_pacer::get_sleep_duration;
use tokio::runtime::Handle;
use tokio::time::sleep_until;

use super::clock::Clock;
use super::recorder::SharedRecorder;

/// Above this, the wait for the thread is several times the work, and dominates measured latency.
const MAX_UTILIZATION: f64 = 0.85;

/// The runtime counts as busy whenever it is not waiting for an event, so the time that its thread
/// waits for a core counts too. Never returns.
pub async fn record_saturation(clock: Clock, recorder: SharedRecorder) {
    let metrics = Handle::current().metrics();
    let get_busy_time =
        || metrics.worker_total_busy_duration(0).saturating_sub(get_sleep_duration());
    let take_sample = || (Instant::now(), get_busy_time());
    sleep_until(clock.start.into()).await;
    let (mut start, mut start_busy_time) = take_sample();
    for second_index in 0.. {
        sleep_until((clock.start + Duration::from_secs(second_index + 1)).into()).await;
        let (end, end_busy_time) = take_sample();
        // After a stall of seconds, the samples follow each other at once.
        let is_late = end >= clock.start + Duration::from_secs(second_index + 2);
        if is_late
            || end_busy_time.saturating_sub(start_busy_time).div_duration_f64(end - start)
                > MAX_UTILIZATION
        {
            recorder.lock().observed.saturated_seconds.insert(second_index);
        }
        (start, start_busy_time) = (end, end_busy_time);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nuvale_types::BargingMutex;

    use super::super::recorder::Recorder;
    use super::*;

    #[tokio::test]
    async fn a_second_in_which_the_thread_never_waits_is_saturated() {
        let read_requests = tokio::sync::mpsc::unbounded_channel().0;
        let recorder = Recorder::new(crossbeam_channel::unbounded().0, read_requests);
        let recorder = Arc::new(BargingMutex::new(recorder));
        let clock = Clock::new(Instant::now(), 1);
        tokio::spawn(record_saturation(clock, recorder.clone()));
        while clock.start.elapsed() < Duration::from_millis(1100) {
            std::thread::sleep(Duration::from_millis(10));
            tokio::task::yield_now().await;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert_eq!(recorder.lock().observed.saturated_seconds.first(), Some(&0));
    }
}
