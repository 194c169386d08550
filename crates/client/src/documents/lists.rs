//! Detects a list of documents that ends early.
//!
//! A list that is truncated after a line consists of valid documents. So a writer marks its first and its
//! last line, with white space that JSON parsers and earlier releases ignore.

use std::collections::BTreeMap;

use anyhow::anyhow;
use nuvale_types::{MemberId, StreamId};

use super::check::Checked;
use super::claim::TreeClaim;
use super::{Line, Verdict, trim_line};

/// Precedes the first line of a list.
pub const LIST_START_MARKER: &[u8] = b" \t ";
/// Replaces the last brace of a list's last line.
pub const LIST_END_MARKER: &[u8] = b" \t }";

/// The stream of a list of receipts, or `None` for a read by position.
type ListKey = Option<(MemberId, StreamId)>;

#[derive(Clone, Copy)]
struct OpenList {
    line_number: u64,
    /// False while no receipt has continued the first, which is then a selected receipt and no list.
    is_confirmed: bool,
}

/// The lists with one [`ListKey`] that have started and not ended. An index is a sequence number or a position.
#[derive(Clone, Default)]
struct ListGroup {
    /// By the index that continues the list.
    lists: BTreeMap<u64, OpenList>,
    /// The index that continues the previous line.
    next_index: Option<u64>,
    /// The keys in `lists` of those that the latest lines may continue after a gap, as in a time range.
    /// Those lines may be of another source, so a list counts as continued only if they reach an end marker.
    gap_indexes: Vec<u64>,
    /// Whether the previous line is of a source that writes no markers.
    is_unmarked: bool,
}

impl ListGroup {
    fn record_index(&mut self, index: u64, started: Option<OpenList>) {
        if started.is_some() || self.next_index.is_none_or(|next_index| index < next_index) {
            self.gap_indexes.clear();
        }
        let mut list = self.lists.remove(&index).map(|it| OpenList { is_confirmed: true, ..it });
        if let Some(started) = started {
            let previous_index =
                self.next_index.filter(|it| self.lists.get(it).is_some_and(|it| !it.is_confirmed));
            previous_index.and_then(|it| self.lists.remove(&it));
            list = list.or(Some(started));
        } else if self.is_unmarked && self.next_index == Some(index) {
            // That source has repeated the end of `list`, and supplies the rest.
            list = None;
        } else if list.is_none() {
            // A time range can leave gaps in a list. A first receipt before a gap is a selected one.
            let is_continued =
                |it: &u64| *it < index && self.lists.get(it).is_some_and(|it| it.is_confirmed);
            self.gap_indexes.extend(self.next_index.filter(is_continued));
        }
        let next_index = index.saturating_add(1);
        (self.next_index, self.is_unmarked) =
            (Some(next_index), list.is_none() && self.gap_indexes.is_empty());
        if let Some(list) = list {
            self.lists.entry(next_index).or_insert(list).is_confirmed |= list.is_confirmed;
        }
    }
}

/// The lists of one file that have started and not ended.
#[derive(Clone, Default)]
pub(super) struct OpenLists(BTreeMap<ListKey, ListGroup>);

impl OpenLists {
    pub fn record_line(&mut self, line: &Line, checked: &anyhow::Result<Checked>) {
        let (key, index) = match checked {
            Ok(Checked::Leaf { position, .. }) => (None, Some(position.0)),
            Ok(Checked::Certified { claim: TreeClaim::Range { .. }, .. }) => (None, None),
            Ok(Checked::Certified {
                claim: TreeClaim::Inclusion { entry: Some(it), .. }, ..
            }) => (Some((it.member_id, it.stream_id)), Some(it.sequence)),
            Ok(_) => return,
            // The file is invalid already, and this line may have ended a list.
            Err(_) => return self.0.clear(),
        };
        let content = line.content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line.content);
        let started = (content.starts_with(LIST_START_MARKER))
            .then_some(OpenList { line_number: line.number, is_confirmed: key.is_none() });
        let group = self.0.entry(key).or_default();
        match index {
            Some(index) => group.record_index(index, started),
            None if started.is_some() => (group.next_index, group.gap_indexes) = (None, Vec::new()),
            None => {}
        }
        if trim_line(content).ends_with(LIST_END_MARKER) {
            for index in group.gap_indexes.drain(..).chain(group.next_index) {
                group.lists.remove(&index);
            }
        }
        if group.lists.is_empty() {
            self.0.remove(&key);
        }
    }

    /// Call it at the end of the file.
    pub fn take_verdicts(&mut self) -> impl Iterator<Item = Verdict> + use<> {
        std::mem::take(&mut self.0).into_iter().flat_map(|(key, group)| {
            let lists = group.lists.into_iter().filter(|(_, list)| list.is_confirmed);
            lists.map(move |(next_index, list)| build_verdict(key, next_index, list.line_number))
        })
    }
}

/// Counts no document, because the list's lines have verdicts of their own.
fn build_verdict(key: ListKey, next_index: u64, line_number: u64) -> Verdict {
    // A response without a line has no marker, so the request must repeat a receipt.
    let remedy = match key {
        Some(_) => format!("request it from sequence {} on", next_index - 1),
        None => "remove any leaves after its last `checkpoint` line, and request the rest".into(),
    };
    let error = anyhow!(
        "the list that starts on this line is incomplete: {remedy}. If you selected or reordered its \
         lines yourself, remove the white space that starts this line"
    );
    Verdict { line_number, document_count: 0, result: Err(error), fact: None }
}
