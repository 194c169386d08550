//! Separates a scenario that did not occur from one that the ledger mishandled.
//!
//! Some scenarios need an event within a node's timer, or a leader that keeps its view until its fault
//! begins. A test cannot guarantee that on a busy machine without changing the timers under test.

const MAX_ATTEMPT_COUNT: usize = 12;

/// Describes what an attempt did not establish.
pub struct UnmetPrecondition(pub String);

/// Runs `scenario` until it establishes its preconditions. A failed assertion in any attempt
/// fails the test, and so do `MAX_ATTEMPT_COUNT` unmet preconditions.
pub async fn establish_scenario<T>(scenario: impl AsyncFn() -> Result<T, UnmetPrecondition>) -> T {
    for attempt in 1..=MAX_ATTEMPT_COUNT {
        match scenario().await {
            Ok(output) => return output,
            Err(UnmetPrecondition(cause)) => {
                eprintln!("attempt {attempt} is inconclusive: {cause}")
            }
        }
    }
    panic!("none of {MAX_ATTEMPT_COUNT} attempts established the scenario's preconditions");
}
