//! I4: the submissions of a block that I3 skips.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::MAX_BLOCK_BYTES;
use crate::{Submission, VerifyError};

/// A set of indexes into the submissions of all of a block's batches, in their order.
///
/// It is a bitmap that starts at the lowest bit. Its last byte is not zero, so a set has one encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct SkipList(Vec<u8>);

impl SkipList {
    pub const EMPTY: &Self = &Self(Vec::new());
    /// The longest bitmap. A block has fewer submissions than it has bits.
    pub const MAX_BYTES: usize = MAX_BLOCK_BYTES / Submission::FIXED_BYTES / 8;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte & (1 << (index % 8)) != 0)
    }

    pub fn insert(&mut self, index: usize) {
        self.0.resize(self.0.len().max(index / 8 + 1), 0);
        self.0[index / 8] |= 1 << (index % 8);
    }

    /// In ascending order.
    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        (0..8 * self.0.len()).filter(|index| self.contains(*index))
    }
}

impl FromIterator<usize> for SkipList {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut list = Self::default();
        indexes.into_iter().for_each(|index| list.insert(index));
        list
    }
}

impl BorshDeserialize for SkipList {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let bitmap = Vec::<u8>::deserialize_reader(reader)?;
        VerifyError::check_limit("the skip list's length", bitmap.len(), Self::MAX_BYTES)
            .map_err(io::Error::other)?;
        match bitmap.last() {
            Some(0) => Err(io::Error::other("the last byte of the skip list is 0")),
            _ => Ok(Self(bitmap)),
        }
    }
}
