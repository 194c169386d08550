mod cluster;
mod invocation;
mod load;
mod text;

use std::time::Duration;

pub use cluster::{TestCluster, acquire_cluster_permit};
pub use invocation::{EXECUTABLE, Invocation, Outcome, decode_payload, get_numbers};
pub use load::Load;
pub use text::{generate_lines, generate_text};

/// Bounds every wait. It only turns a hang into a failure, so it is far above any expected duration.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Polls `condition` until it holds. Panics with `description` after [`TIMEOUT`].
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, poll).await;
    result.unwrap_or_else(|_| panic!("timed out waiting until {description}"));
}
