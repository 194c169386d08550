//! Verification in a process that cannot start a thread.

use std::process::Command;

use nuvale_client::{EpochChain, verify_lines};
use nuvale_types::fixtures::build_configuration;

/// No address space has a stack of this size, so every thread fails to start.
const IMPOSSIBLE_STACK_BYTES: &str = "4611686018427387904";

#[test]
fn verify_lines_needs_no_thread() {
    if std::env::var("RUST_MIN_STACK").as_deref() != Ok(IMPOSSIBLE_STACK_BYTES) {
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "thread_limit::verify_lines_needs_no_thread", "--test-threads=1"])
            .env("RUST_MIN_STACK", IMPOSSIBLE_STACK_BYTES)
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
        return;
    }
    assert!(std::thread::Builder::new().spawn(|| {}).is_err());
    let mut epochs = EpochChain::new(build_configuration(4, 1)).unwrap();
    let results = verify_lines(&mut epochs, &["{}", "not JSON"]);
    assert!(matches!(results[..], [Err(_), Err(_)]));
}
