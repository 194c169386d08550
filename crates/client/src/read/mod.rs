//! Verified reads. Every answer is proved, confirmed by enough nodes, or refused.
//!
//! A *reader* finds the ranges of indexes that its answer consists of. The [`pager`] reads them, and takes
//! each page through the steps of a [`query::Query`].
//!
//! | Query | Index | Readers | Where their ranges come from |
//! |---|---|---|---|
//! | [`leaf_query`] | Position | [`Reader`] | The highest certificate of a quorum, or [`times`] |
//! | [`entry_query`] | Sequence number | [`ReceiptReader`], [`MemberReader`] | [`stream_head`], or [`sequence_search`] |
//! | [`selection_query`] | Position, with gaps | [`SelectionReader`] | As for [`leaf_query`] |

mod anchor_check;
mod cutoff;
mod entry_query;
mod export;
mod leaf_query;
mod leaf_reader;
mod lines;
mod member_reader;
mod own_entries;
mod page_length;
mod page_limit;
mod pager;
mod position_search;
mod prefetch;
mod pushed_pages;
mod query;
mod receipt_reader;
mod receipt_times;
mod selection_query;
mod selection_reader;
mod sequence_search;
mod short_pages;
mod statement_reader;
mod stream_head;
mod streams;
mod subscription;
mod time_bound;
mod timeliness;
mod times;

pub(crate) use self::entry_query::{CertificateChoice, get_requested_count};
pub use self::export::{
    CSV_HEADER, DatedEntry, ExportOptions, ExportReader, RowFormat, format_rows,
};
pub use self::leaf_query::{Leaf, Page};
pub use self::leaf_reader::Reader;
pub use self::lines::{CheckpointLine, format_leaves};
pub use self::member_reader::MemberReader;
pub(crate) use self::page_length::is_short_page;
pub(crate) use self::page_limit::PageByteLimit;
pub use self::receipt_reader::ReceiptReader;
pub use self::selection_reader::SelectionReader;
pub use self::statement_reader::StatementReader;
pub use self::time_bound::TimeBound;
pub use self::times::TimeRange;
