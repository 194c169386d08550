//! The keyed writer of format version 2, which ends at the activation of version 3.
//!
//! All of a member's keys are on one stream, and a submission commits only directly after the head that it
//! names. In each [`rounds`] step, `max_faulty + 1` nodes state which keys the stream has up to one head
//! ([`lookup`]), and the other entries are signed on that head. If any entry has intervened, they fail, and
//! are looked up again. So a key commits only directly after a prefix of the stream that lacks it.
//!
//! A round need not wait for the receipts of earlier ones. It is then signed on their last entry, so it commits only
//! after them, with no other entry in between. The nodes answer for the stream up to the writer's [`recent_keys`],
//! and those and the [`pipeline`] are all keys from there on. Several writers of one member take [`turns`].

mod list_order;
mod lookup;
mod pipeline;
mod recent_keys;
mod repeats;
mod request;
mod rounds;
mod turns;

pub(super) use self::list_order::ListOrder;
pub(super) use self::request::{KeyedRequest, RoundFailure};
pub(super) use self::rounds::Rounds;
