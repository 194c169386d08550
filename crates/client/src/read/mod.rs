//! Verified reads. Every answer is proved, confirmed by enough nodes, or refused.

mod follower_lag;
pub(crate) mod hidden_leaves;
mod leaves;
mod lines;
mod member_reader;
pub(crate) mod page_limit;
pub(crate) mod quorum_rounds;
mod receipt_reader;
pub(crate) mod receipt_times;
pub(crate) mod short_pages;
pub(crate) mod stream;
mod stream_head;
mod time_bound;
mod times;

pub use self::leaves::{Leaf, Page, Reader};
pub use self::lines::{CheckpointLine, format_leaves};
pub use self::member_reader::MemberReader;
pub use self::receipt_reader::ReceiptReader;
pub use self::time_bound::TimeBound;
pub use self::times::TimeRange;
