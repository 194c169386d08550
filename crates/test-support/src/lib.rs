//! The only way to mark an expected failure. This crate depends on no other, so every test can use it.
//!
//! A test computes whether the product behaved correctly, and passes that value to [`expect_failure`].
//! It catches no panic, so a broken setup fails the test.

use std::io::Write;

/// Marks a deterministic test of a known issue.
///
/// # Panics
///
/// If `is_correct`, because the issue is then fixed or the test no longer triggers it.
#[track_caller]
pub fn expect_failure(is_correct: bool) {
    assert!(!is_correct, "unexpected pass: assert the condition, and remove the known issue");
    let line = format!("XFAIL {}\n", std::thread::current().name().unwrap_or_default());
    // The test harness would capture the output of `eprintln!`.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}

#[cfg(test)]
mod tests {
    #[test]
    #[should_panic(expected = "unexpected pass")]
    fn an_unexpected_pass_fails_the_test() {
        super::expect_failure(true);
    }
}
