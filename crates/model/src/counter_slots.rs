//! R2: the slots and mirrors of the counter file, as in `crates/enclave/src/counter_file.rs`.
//!
//! Each write has either layout, and a power loss may tear any of its copies. One slot or mirror may be destroyed
//! between two writes. The formats of earlier releases and unreadable pages are left out.

use stateright::{Model, Property};

pub const RELEASED_COUNTER_IS_KEPT: &str =
    "a start finds the last released counter, or after damage none";
pub const OLD_COUNTERS_ARE_ERASED: &str =
    "a slot is at most one counter behind, unless its last write was torn";
pub const MIRROR_IS_USED: &str = "only a mirror has the last released counter";

/// A weakened rule. Each one must break one of the properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotMutation {
    /// A write leaves the record in its slot's other layout.
    KeepOtherLayout,
    /// A start assumes that each slot has only the layout of its next write.
    TrustLayoutsAfterStart,
    /// A write erases the other layout of both slots.
    EraseBothSlots,
    /// The first write after a start shares one sync with the mirror.
    ShareFirstSync,
}

#[derive(Clone, Copy, Debug)]
pub struct SlotScope {
    pub max_write_count: u8,
    pub mutation: Option<SlotMutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    write_count: u8,
    counter: u8,
}

/// The two copies of slot 0, those of slot 1, and the mirror.
type Layout = [Option<Record>; 5];
const MIRROR_INDEX: usize = 4;

fn get_copy_mask(slot_index: usize) -> u8 {
    0b11 << (2 * slot_index)
}

/// Writes `content` to the copies of a layout that `copy_mask` selects, with one sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Write {
    layout_index: usize,
    copy_mask: u8,
    content: Option<Record>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SlotState {
    layouts: [Layout; 2],
    released_counter: u8,
    /// The remaining writes of the current record, last first.
    pending_writes: Vec<Write>,
    newest: Option<Record>,
    next_slot_index: usize,
    slot_layouts: [Option<usize>; 2],
    has_written_since_start: bool,
    /// Whether the last record was interrupted.
    is_torn: bool,
    is_slot_torn: [bool; 2],
    is_damaged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotAction {
    StartRecord {
        layout_index: usize,
    },
    CompleteWrite,
    /// Of the pending write's copies, `new_mask` reach the disk and `torn_mask` become invalid. A start follows.
    LosePower {
        new_mask: u8,
        torn_mask: u8,
    },
    /// A start follows.
    Destroy {
        layout_index: usize,
        copy_mask: u8,
    },
}

impl SlotState {
    fn apply_write(&mut self, Write { layout_index, copy_mask, content }: Write) {
        let copies = self.layouts[layout_index].iter_mut().enumerate();
        copies.filter(|(index, _)| copy_mask >> index & 1 == 1).for_each(|(_, it)| *it = content);
    }

    /// With the index of each one's slot.
    fn iter_slot_records(&self) -> impl Iterator<Item = (Record, usize)> {
        let copies = self.layouts.iter().flat_map(|it| it[..MIRROR_INDEX].iter().enumerate());
        copies.filter_map(|(index, copy)| Some(((*copy)?, index / 2)))
    }

    fn read_newest(&self) -> Option<Record> {
        let (in_slot, _) = self.iter_slot_records().max()?;
        self.layouts.iter().map(|it| it[MIRROR_INDEX]).fold(Some(in_slot), Option::max)
    }

    fn restart(&mut self) {
        self.newest = self.read_newest();
        self.next_slot_index = self.iter_slot_records().max().map_or(0, |(_, index)| 1 - index);
        (self.slot_layouts, self.has_written_since_start) = ([None; 2], false);
        self.pending_writes.clear();
    }
}

impl SlotScope {
    fn has_mutation(&self, mutation: SlotMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// The first record after a start repeats the stored counter.
    fn start_record(&self, state: &mut SlotState, layout_index: usize) -> Option<()> {
        let Record { write_count, counter } =
            state.newest.filter(|it| it.write_count < self.max_write_count)?;
        let counter = counter + u8::from(state.has_written_since_start);
        state.newest = Some(Record { write_count: write_count + 1, counter });
        let slot_mask = get_copy_mask(state.next_slot_index);
        let copy_masks = match state.has_written_since_start
            || self.has_mutation(SlotMutation::ShareFirstSync)
        {
            true => vec![slot_mask | 1 << MIRROR_INDEX],
            false => vec![1 << MIRROR_INDEX, slot_mask],
        };
        let writes = copy_masks.into_iter().map(|copy_mask| Write {
            layout_index,
            copy_mask,
            content: state.newest,
        });
        state.pending_writes = writes.collect();
        let needs_erasure = match state.slot_layouts[state.next_slot_index].replace(layout_index) {
            Some(previous_index) => previous_index != layout_index,
            None => !self.has_mutation(SlotMutation::TrustLayoutsAfterStart),
        };
        if needs_erasure && !self.has_mutation(SlotMutation::KeepOtherLayout) {
            let copy_mask =
                if self.has_mutation(SlotMutation::EraseBothSlots) { 0b1111 } else { slot_mask };
            state.pending_writes.push(Write {
                layout_index: 1 - layout_index,
                copy_mask,
                content: None,
            });
        }
        Some(())
    }
}

impl Model for SlotScope {
    type State = SlotState;
    type Action = SlotAction;

    fn init_states(&self) -> Vec<SlotState> {
        let mut state = SlotState::default();
        let content = Some(Record { write_count: 0, counter: 0 });
        state.apply_write(Write { layout_index: 0, copy_mask: get_copy_mask(0), content });
        state.restart();
        vec![state]
    }

    fn actions(&self, state: &SlotState, actions: &mut Vec<SlotAction>) {
        let pending_mask = state.pending_writes.last().map_or(0, |it| it.copy_mask);
        let list_subsets = |mask: u8| (0..=mask).filter(move |it| it & !mask == 0);
        for new_mask in list_subsets(pending_mask) {
            let torn_masks = list_subsets(pending_mask & !new_mask);
            actions
                .extend(torn_masks.map(|torn_mask| SlotAction::LosePower { new_mask, torn_mask }));
        }
        if pending_mask != 0 {
            return actions.push(SlotAction::CompleteWrite);
        }
        for layout_index in 0..2 {
            actions.push(SlotAction::StartRecord { layout_index });
            if !state.is_damaged && !state.is_torn {
                let copy_masks = [get_copy_mask(0), get_copy_mask(1), 1 << MIRROR_INDEX];
                actions.extend(
                    copy_masks.map(|copy_mask| SlotAction::Destroy { layout_index, copy_mask }),
                );
            }
        }
    }

    fn next_state(&self, state: &SlotState, action: SlotAction) -> Option<SlotState> {
        let mut next = state.clone();
        match action {
            SlotAction::StartRecord { layout_index } => {
                self.start_record(&mut next, layout_index)?
            }
            SlotAction::CompleteWrite => {
                let write = next.pending_writes.pop()?;
                next.apply_write(write);
                if next.pending_writes.is_empty() {
                    next.released_counter = next.newest?.counter;
                    next.is_slot_torn[next.next_slot_index] = false;
                    next.next_slot_index = 1 - next.next_slot_index;
                    (next.has_written_since_start, next.is_torn) = (true, false);
                }
            }
            SlotAction::LosePower { new_mask, torn_mask } => {
                if let Some(&write) = state.pending_writes.last() {
                    next.apply_write(Write { copy_mask: new_mask, ..write });
                    next.apply_write(Write { copy_mask: torn_mask, content: None, ..write });
                    (next.is_torn, next.is_slot_torn[state.next_slot_index]) = (true, true);
                }
                next.restart();
            }
            SlotAction::Destroy { layout_index, copy_mask } => {
                next.apply_write(Write { layout_index, copy_mask, content: None });
                next.is_damaged = true;
                next.restart();
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RELEASED_COUNTER_IS_KEPT, |_, state| {
                state
                    .read_newest()
                    .map_or(state.is_damaged, |it| it.counter >= state.released_counter)
            }),
            Property::<Self>::always(OLD_COUNTERS_ARE_ERASED, |_, state| {
                let mut records =
                    state.iter_slot_records().filter(|(_, index)| !state.is_slot_torn[*index]);
                records.all(|(it, _)| it.counter + 1 >= state.released_counter)
            }),
            Property::<Self>::sometimes(MIRROR_IS_USED, |_, state| {
                state.read_newest().is_some()
                    && state.iter_slot_records().all(|(it, _)| it.counter < state.released_counter)
            }),
        ]
    }
}
