//! I3: the epoch's recent idempotency keys. See `journal/conflicts-by-key.md`.

mod appended;
mod encoding;
mod generation;
mod table;

use std::sync::Arc;

use foldhash::HashMap;
use nuvale_types::{MemberId, Position, VerifyError};

pub use self::appended::AppendedKeys;
pub use self::generation::{KeyGeneration, KeyRecord};
pub use self::table::KeyTable;

/// A function of the epoch's chain. The default is that of an epoch's start. A clone shares the records.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyWindow {
    previous: Arc<KeyGeneration>,
    current: KeyGeneration,
    /// The position of each member's last key in this epoch, which may precede the window.
    last_positions: HashMap<MemberId, Position>,
}

impl KeyWindow {
    /// The inverse of [`KeyWindow::generations`] and [`KeyWindow::list_last_positions`].
    pub fn from_parts(
        [previous, current]: [KeyGeneration; 2],
        last_positions: Vec<(MemberId, Position)>,
    ) -> Result<Self, VerifyError> {
        if previous.start() > current.start()
            || !last_positions.is_sorted_by(|left, right| left.0 < right.0)
        {
            return Err(VerifyError::Malformed("the key window is out of order".into()));
        }
        let last_positions = last_positions.into_iter().collect();
        Ok(Self { previous: previous.into(), current, last_positions })
    }

    /// The previous generation, and the current one.
    pub fn generations(&self) -> [&KeyGeneration; 2] {
        [&self.previous, &self.current]
    }

    /// In ascending order of the members.
    pub fn list_last_positions(&self) -> Vec<(MemberId, Position)> {
        let mut positions = Vec::from_iter(self.last_positions.iter().map(|(id, it)| (*id, *it)));
        positions.sort_unstable();
        positions
    }

    pub fn find_last_position(&self, member_id: MemberId) -> Option<Position> {
        self.last_positions.get(&member_id).copied()
    }

    /// Adds the keys of the next blocks.
    pub fn apply_keys(&mut self, keys: &AppendedKeys, generation_length: u32) {
        for (records, ledger_size) in keys.iter_blocks() {
            records.iter().for_each(|record| self.current.push(*record));
            if self.current.count_keys() >= generation_length as usize {
                let next = KeyGeneration::new(ledger_size);
                self.previous = std::mem::replace(&mut self.current, next).into();
            }
        }
        self.last_positions.extend(keys.iter_last_positions());
    }

    /// The window's start once [`KeyWindow::apply_keys`] has added each of `blocks`, lowest first.
    pub(crate) fn compute_start<'keys>(
        &self,
        blocks: impl Iterator<Item = &'keys AppendedKeys>,
        generation_length: u32,
    ) -> u64 {
        let (mut start, mut current_start) = (self.previous.start(), self.current.start());
        let mut key_count = self.current.count_keys();
        for (records, ledger_size) in blocks.flat_map(AppendedKeys::iter_blocks) {
            key_count += records.len();
            if key_count >= generation_length as usize {
                (start, current_start, key_count) = (current_start, ledger_size, 0);
            }
        }
        start
    }
}
