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
    /// The sequence number or position that follows those seen so far.
    next_index: u64,
    /// The same since the last start marker. A list that ends below `next_index` completes no earlier one.
    current_index: u64,
}

/// The lists of one file that have started and not ended.
#[derive(Clone, Default)]
pub(super) struct OpenLists(BTreeMap<ListKey, OpenList>);

impl OpenLists {
    /// Returns the verdict on an earlier list, if `line` starts one that neither repeats nor continues it.
    pub fn record_line(
        &mut self,
        line: &Line,
        checked: &anyhow::Result<Checked>,
    ) -> Option<Verdict> {
        let (key, index) = match checked {
            Ok(Checked::Leaf { position, .. }) => (None, Some(position.0)),
            Ok(Checked::Certified { claim: TreeClaim::Range { .. }, .. }) => (None, None),
            Ok(Checked::Certified {
                claim: TreeClaim::Inclusion { entry: Some(it), .. }, ..
            }) => (Some((it.member_id, it.stream_id)), Some(it.sequence)),
            Ok(_) => return None,
            // The file is invalid already, and this line may have ended a list.
            Err(_) => {
                self.0.clear();
                return None;
            }
        };
        let content = line.content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line.content);
        let mut interrupted = None;
        if content.starts_with(LIST_START_MARKER) {
            let started = OpenList { line_number: line.number, next_index: 0, current_index: 0 };
            let open = self.0.entry(key).or_insert(started);
            if open.line_number != line.number && index > Some(open.next_index) {
                interrupted = Some(std::mem::replace(open, started));
            }
            open.current_index = 0;
        }
        let open = self.0.get_mut(&key)?;
        open.current_index = index.map_or(open.current_index, |index| index.saturating_add(1));
        open.next_index = open.next_index.max(open.current_index);
        if trim_line(content).ends_with(LIST_END_MARKER) && open.current_index == open.next_index {
            self.0.remove(&key);
        }
        interrupted.map(build_verdict)
    }

    /// Call it at the end of the file.
    pub fn take_verdicts(&mut self) -> impl Iterator<Item = Verdict> + use<> {
        std::mem::take(&mut self.0).into_values().map(build_verdict)
    }
}

/// Counts no document, because the list's lines have verdicts of their own.
fn build_verdict(OpenList { line_number, next_index, .. }: OpenList) -> Verdict {
    let error = anyhow!(
        "the list that starts on this line is incomplete: request the rest from {next_index} on. If \
         you selected or reordered its lines yourself, remove the white space that starts this line"
    );
    Verdict { line_number, document_count: 0, result: Err(error), fact: None }
}
