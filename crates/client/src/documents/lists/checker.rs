//! Follows the lists of one file.

use std::collections::BTreeMap;

use anyhow::anyhow;
use nuvale_types::{Position, StreamKey};

use super::markers::{LinkMarker, Markers, compute_link_marker};

/// The stream of a list of receipts, or `None` for a read by position.
pub type ListKey = Option<StreamKey>;

/// A list that has started and not ended.
#[derive(Clone, Copy)]
struct OpenList {
    line_number: u64,
    /// The index at which the list continued after a gap without a marker, or 0.
    resume_index: u64,
}

/// The lines with one [`ListKey`].
#[derive(Clone, Default)]
struct ListGroup {
    /// The index that continues the previous line.
    next_index: Option<u64>,
    /// The lines since the last start or end marker, or the last gap without a marker.
    line_count: u64,
    /// The list of the previous line, unless that line ended it.
    current_list: Option<OpenList>,
    /// By the index that they lack. A later list can supply it.
    interrupted_lists: BTreeMap<u64, OpenList>,
    /// The keys in `interrupted_lists` of the gaps that `current_list` has continued after.
    gap_indexes: Vec<u64>,
}

impl ListGroup {
    fn record_index(&mut self, line_number: u64, index: u64, markers: Markers) {
        let has_all_lines = markers.preceding_count.is_some_and(|it| it <= self.line_count);
        let continued_index = self.next_index.filter(|next_index| {
            !markers.is_start && (*next_index == index || *next_index < index && has_all_lines)
        });
        if continued_index.is_none() {
            let is_gap = !markers.is_start && self.next_index < Some(index);
            let is_resumed = is_gap && self.current_list.is_some();
            self.interrupt_list(if is_resumed { index } else { 0 });
            match is_resumed {
                true => self.gap_indexes.extend(self.next_index),
                false => self.gap_indexes.clear(),
            }
            let list = OpenList { line_number, resume_index: 0 };
            (self.current_list, self.line_count) =
                ((markers.is_start || is_resumed).then_some(list), 0);
        }
        let is_in_list = self.current_list.is_some();
        // A source without markers supplies the end of a list if it repeats the list's last index.
        let is_supplied = |_: &u64, list: &mut OpenList| {
            is_in_list || continued_index.is_some() && list.resume_index == 0
        };
        let indexes = continued_index.unwrap_or(index)..=index;
        for (_, list) in self.interrupted_lists.extract_if(indexes, is_supplied) {
            if let Some(current) = &mut self.current_list {
                current.resume_index = current.resume_index.max(list.resume_index);
            }
        }
        self.next_index = Some(index.saturating_add(1));
    }

    fn interrupt_list(&mut self, resume_index: u64) {
        if let Some((list, next_index)) = self.current_list.take().zip(self.next_index) {
            let stored = self.interrupted_lists.entry(next_index).or_insert(list);
            stored.resume_index = stored.resume_index.max(list.resume_index).max(resume_index);
        }
    }

    fn end_list(&mut self, markers: Markers) {
        self.line_count = 0;
        // Releases before 0.8.0 wrote no count marker, neither here nor after the gap of a time range.
        for index in self.gap_indexes.drain(..).filter(|_| markers.preceding_count.is_none()) {
            self.interrupted_lists.remove(&index);
        }
        if let Some((list, next_index)) = self.current_list.zip(self.next_index) {
            // An earlier copy of this list may lack only its end marker.
            let earlier = self.interrupted_lists.remove(&next_index);
            match list.resume_index.max(earlier.map_or(0, |it| it.resume_index)) {
                resume_index if resume_index > next_index => self.interrupt_list(resume_index),
                _ => self.current_list = None,
            }
        }
    }
}

#[derive(Clone, Default)]
pub struct ListChecker {
    groups: BTreeMap<ListKey, ListGroup>,
    /// The first line outside a list that follows fewer lines than its marker states.
    startless_line_number: Option<u64>,
    /// The first line and the line count of an open list without indexes.
    unindexed_list: Option<(u64, u64)>,
    /// What the later lines of that list have, unless an earlier release has written it.
    link: Option<LinkMarker>,
    /// Set while that list is an inbox that lacks no line so far: the position at which it can continue.
    inbox_resume_position: Option<u64>,
    /// The first line of the first such list that is incomplete.
    unindexed_defect: Option<u64>,
    has_statement: bool,
    /// The first receipt of a statement that no statement's first line precedes.
    headless_line_number: Option<u64>,
}

impl ListChecker {
    pub fn record_statement(&mut self) {
        self.has_statement = true;
    }

    /// Call it after [`Self::record_line`] for a receipt.
    pub fn record_position(&mut self, position: Position) {
        self.inbox_resume_position = self.inbox_resume_position.map(|_| position.next().0);
    }

    /// `line` is valid. Only the `checkpoint` line of a read has no `index`.
    pub fn record_line(&mut self, line_number: u64, line: &[u8], key: ListKey, index: Option<u64>) {
        let markers = Markers::parse_line(line);
        if markers.is_of_statement && !self.has_statement {
            self.headless_line_number.get_or_insert(line_number);
        }
        if markers.is_start
            && let Some((start, _)) = self.unindexed_list.take()
            && markers.inbox_start.is_none_or(|it| self.inbox_resume_position != Some(it))
        {
            self.unindexed_defect.get_or_insert(start);
        }
        let started = markers.is_unindexed_start.then_some((line_number, 0));
        if let Some((start, count)) = self.unindexed_list.take().or(started) {
            if count == 0 {
                self.link = Some(compute_link_marker(line));
            } else if markers.link.is_some() && markers.link != self.link {
                self.unindexed_defect.get_or_insert(start);
            }
            self.inbox_resume_position = match count {
                0 => markers.inbox_start,
                _ => self.inbox_resume_position.filter(|_| markers.ordinal == Some(count)),
            };
            if !markers.is_end {
                self.unindexed_list = Some((start, count + 1));
            } else if markers.preceding_count.unwrap_or(0) != count {
                self.unindexed_defect.get_or_insert(start);
            }
            return;
        }
        let group = self.groups.entry(key).or_default();
        match index {
            Some(index) => group.record_index(line_number, index, markers),
            // The only line of a read without leaves must not end an earlier list.
            None if markers.is_start => return,
            None => {}
        }
        // A caller that trims a whole response removes the start marker of a complete list.
        let preceding_count = markers.preceding_count.or(markers.ordinal);
        if group.current_list.is_none() && preceding_count > Some(group.line_count) {
            self.startless_line_number.get_or_insert(line_number);
        }
        group.line_count += 1;
        if markers.is_end {
            group.end_list(markers);
        }
    }

    /// Call it at the end of the file. Returns one error per incomplete list, by ascending line number.
    pub fn into_errors(self) -> Vec<(u64, anyhow::Error)> {
        let mut defects = Vec::from_iter(self.startless_line_number.map(|line_number| {
            (
                line_number,
                "the list that has this line is incomplete: it lacks earlier lines".into(),
            )
        }));
        let unindexed_defect = self.unindexed_defect.or(self.unindexed_list.unzip().0);
        let defect = "the list that starts on this line is incomplete: request it again";
        defects.extend(unindexed_defect.map(|line_number| (line_number, defect.into())));
        let defect = "the statement that has this line is incomplete: it lacks its first line";
        defects.extend(self.headless_line_number.map(|line_number| (line_number, defect.into())));
        for (key, mut group) in self.groups {
            group.interrupt_list(0);
            let lists = group.interrupted_lists.into_iter();
            defects.extend(lists.map(|(next_index, list)| {
                (list.line_number, describe_defect(key, next_index, list.resume_index))
            }));
        }
        defects.sort();
        let build_error = |(line_number, defect)| {
            let advice = "If you selected or reordered its lines, remove their leading white space, \
                for example with `jq -c .`";
            (line_number, anyhow!("{defect}. {advice}"))
        };
        defects.into_iter().map(build_error).collect()
    }
}

fn describe_defect(key: ListKey, next_index: u64, resume_index: u64) -> String {
    let name = if key.is_some() { "sequence numbers" } else { "positions" };
    let defect = match key {
        _ if resume_index > next_index => {
            format!("it lacks the {name} {next_index} to {}", resume_index - 1)
        }
        // A response without a line has no marker, so the request must repeat a receipt.
        Some(_) => format!("request it from sequence {} on", next_index - 1),
        None => "remove any leaves after its last `checkpoint` line, and request the rest".into(),
    };
    format!("the list that starts on this line is incomplete: {defect}")
}
