//! Known issues of the envelope index. A slow machine can only make these tests fail as expected.

use nuvale_test_support::expect_failure;

use crate::archive::envelope_index::*;
use crate::archive::*;

/// Polls `condition` for about 2 s.
fn becomes_true(mut condition: impl FnMut() -> bool) -> bool {
    (0..100).any(|_| {
        std::thread::sleep(Duration::from_millis(20));
        condition()
    })
}

#[test]
fn the_index_of_evicted_entries_is_archived() {
    let tiers = Tiers::new();
    drop(commit_archived_keys(&tiers, &[("archived", 100)]));
    assert!(!list_run_paths(&tiers, RUN_DIRECTORY).is_empty());
    let node = tiers.open(tiers.build_options());
    wait_until("the backlog is uploaded", || {
        let status = get_status(&node);
        status.archived_bytes > 0 && status.backlog_bytes == 0
    });
    expect_failure(becomes_true(|| tiers.get_object_path(RUN_DIRECTORY).exists()));
}
