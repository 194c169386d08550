//! What operators check before they end an epoch. No node can verify another's enclave, links or
//! storage, so the SDK, the command line and the simulator apply these rules, and nodes do not.

mod key_indexes;
mod readiness;
mod removal;
#[cfg(test)]
mod tests;

pub use self::key_indexes::{KeyIndexCheck, TooFewKeyIndexesError};
pub use self::readiness::{
    ReadinessError, ReportedStatus, ReportedStatuses, check_promotions, check_readiness,
    find_reference_size,
};
pub use self::removal::{
    ChallengeAnswer, ExcludedCopyError, HistoryChallenge, LowMinimumError, TooFewCopiesError,
    is_range_covered,
};
