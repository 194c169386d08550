//! Confirms answers that have no proof.
//!
//! | Claim | Confirmed by | Module |
//! |---|---|---|
//! | Nothing newer exists: an end, an absence, the newest epoch | A quorum, after its read barriers | [`voters`], [`epochs`] |
//! | A value of a known prefix: a count, a time, a range of positions | `max_faulty + 1` equal answers | [`agreement`] |
//! | A page withholds nothing | The pages of `max_faulty` further nodes | [`confirmations`] |
//! | The nodes of the last two rows are the current voters | A recent certificate, a quorum, or a committed nonce | [`current_epoch`] |

mod agreement;
mod confirmations;
mod current_epoch;
mod epochs;
mod lag_check;
mod lookups;
mod rounds;
mod voters;

pub(crate) use self::confirmations::{AnswerLength, CONFIRMATION_TIMEOUT};
pub(crate) use self::rounds::QuorumAccess;
