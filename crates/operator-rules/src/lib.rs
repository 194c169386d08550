//! What operators check before they end an epoch. No node can verify another's enclave, links or
//! storage, so the SDK, the command line and the simulator apply these rules, and nodes do not.

mod readiness;
#[cfg(feature = "recovery")]
mod recovery;
mod removal;
#[cfg(test)]
mod tests;

pub use self::readiness::{
    ReadinessError, ReportedStatus, ReportedStatuses, check_promotions, check_readiness,
    find_reference_size,
};
#[cfg(feature = "recovery")]
pub use self::recovery::{
    PlanError, ReportKind, SurvivorError, check_counter, check_known_epochs, check_logged_votes,
    check_promoted_counters, check_retired_keys,
};
pub use self::removal::{HistoryChallenge, TooFewCopiesError};
