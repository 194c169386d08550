//! Tests of the README's known issues, each of which is expected to fail.

mod epoch_changes;
mod log_gaps;
mod lost_writes;
mod operations;
mod partial_repairs;
mod restored_blocks;
mod storage;

use std::io::Write;
use std::panic::AssertUnwindSafe;

use futures::FutureExt;

/// Prints the outcome of `test`, and passes with any. `test` returns whether the product behaved
/// correctly, so a panic or a timeout is a failure of its setup.
async fn expect_failure(test: impl Future<Output = bool>) {
    let outcome = match AssertUnwindSafe(test).catch_unwind().await {
        Ok(false) => "XFAIL",
        Ok(true) => "XPASS",
        Err(_) => "SETUP FAILED",
    };
    let line = format!("{outcome} {}\n", std::thread::current().name().unwrap_or_default());
    // The test harness would capture the output of `eprintln!`.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}
