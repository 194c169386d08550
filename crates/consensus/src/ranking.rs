//! Order statistics, which a minority of faulty peers cannot move beyond an honest peer's value.

use std::time::Duration;

/// The `rank`-th lowest of `values`, counting from 1.
pub(crate) fn find_ranked(values: impl Iterator<Item = Duration>, rank: usize) -> Option<Duration> {
    let mut values: Vec<_> = values.collect();
    (rank <= values.len()).then(|| *values.select_nth_unstable(rank - 1).1)
}
