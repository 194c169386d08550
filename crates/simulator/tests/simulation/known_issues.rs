//! Reports the tests of the README's known issues, each of which is expected to fail.

use std::io::Write;

/// Prints whether the product behaved correctly.
pub fn report_outcome(is_correct: bool) {
    let outcome = if is_correct { "XPASS" } else { "XFAIL" };
    let line = format!("{outcome} {}\n", std::thread::current().name().unwrap_or_default());
    // The test harness would capture the output of `eprintln!`.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}
