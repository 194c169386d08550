use std::path::Path;

use futures::future::join_all;

use super::*;
use crate::timed::executor::run_to_completion;
use crate::timed::profile::Distribution;

/// The profile `lan` with a constant round trip of 2 ms, and with wake-ups that take no time.
pub fn build_profile(core_count: usize) -> Profile {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/profiles");
    let mut profile = Profile::load(&directory.join("lan.toml")).unwrap();
    (profile.cpu.core_count, profile.cpu.wakeup_ms) = (core_count, build_constant(0.0));
    (profile.costs.wakeup_ns, profile.network.round_trip_ms) = (0.0, build_constant(2.0));
    profile
}

pub fn build_constant(value: f64) -> Distribution {
    vec![(0.0, value), (100.0, value)].try_into().unwrap()
}

/// Returns the simulated duration of `future` in milliseconds.
pub fn measure_duration_ms(future: impl Future<Output = ()> + 'static) -> f64 {
    run_to_completion(0, async {
        let start_time = read_time();
        future.await;
        1e3 * (read_time() - start_time).as_secs_f64()
    })
}

/// Each of `thread_count` threads needs a second of CPU time.
fn run_threads(profile: Profile, thread_count: usize) -> f64 {
    measure_duration_ms(async move {
        let threads = Threads::new(&Rc::new(Machine::new(profile.into())), "test", thread_count);
        join_all((0..thread_count).map(|_| threads.spend_time(1e9))).await;
    })
}

#[test]
fn threads_share_the_cores() {
    assert_eq!(run_threads(build_profile(4), 4), 1000.0);
    let duration_ms = run_threads(build_profile(4), 12);
    assert!((2990.0..=3000.0).contains(&duration_ms), "{duration_ms}");
}

#[test]
fn a_scheduler_that_considers_one_core_leaves_others_idle() {
    let mut profile = build_profile(4);
    profile.cpu.candidate_core_count = Some(1);
    // A thread finds a quarter of the other three on its core.
    let duration_ms = run_threads(profile, 4);
    assert!((1700.0..1850.0).contains(&duration_ms), "{duration_ms}");
}

#[test]
fn the_host_withholds_its_steal_ratio() {
    let [steal_ratio, stall_ms, disk_factor, delay_factor] =
        [0.5, 1.0, 1.0, 1.0].map(build_constant);
    let mut profile = build_profile(1);
    profile.contention = Some(Contention { steal_ratio, stall_ms, disk_factor, delay_factor });
    let duration_ms = run_threads(profile, 1);
    assert!((1440.0..1560.0).contains(&duration_ms), "{duration_ms}");
}

#[test]
fn an_interrupt_delays_the_running_thread_and_does_not_wait() {
    let duration_ms = measure_duration_ms(async {
        let threads = Threads::new(&Rc::new(Machine::new(build_profile(1).into())), "test", 1);
        let interrupt = async {
            assert_eq!(threads.preempt_core(3e6), read_time() + Duration::from_millis(3));
        };
        tokio::join!(biased; threads.spend_time(5e6), interrupt);
    });
    assert_eq!(duration_ms, 8.0);
}
