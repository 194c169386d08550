//! The monotonic clock that drives `nuvale-flow`.

use std::sync::LazyLock;

use nuvale_flow::Timestamp;
use tokio::time::Instant;

static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

pub(crate) fn read_time() -> Timestamp {
    ORIGIN.elapsed()
}

pub(crate) fn convert_to_instant(time: Timestamp) -> Instant {
    (*ORIGIN + time).into()
}
