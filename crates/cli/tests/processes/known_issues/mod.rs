//! Tests of the README's known issues, each of which is expected to fail.

mod epoch_changes;
mod log_gaps;
mod lost_writes;
mod operations;
mod storage;

use std::io::Write;
use std::panic::AssertUnwindSafe;

use futures::FutureExt;

/// Prints the outcome of `test`, and passes with any. `test` returns whether the product behaved
/// correctly, so a panic or a timeout is a failure of its setup.
async fn expect_failure(test: impl Future<Output = bool>) {
    match AssertUnwindSafe(test).catch_unwind().await {
        Ok(has_passed) => report_expected_failure(has_passed),
        Err(_) => print_outcome("SETUP FAILED"),
    }
}

/// Marks one condition as expected to fail. The caller's assertions still fail its test.
pub fn report_expected_failure(has_passed: bool) {
    print_outcome(if has_passed { "XPASS" } else { "XFAIL" });
}

fn print_outcome(outcome: &str) {
    let line = format!("{outcome} {}\n", std::thread::current().name().unwrap_or_default());
    // The test harness would capture the output of `eprintln!`.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}
