//! The key window in a state's encoding, and its digest.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{Digest, Domain};

use super::{KeyGeneration, KeyRecord, KeyWindow};

impl KeyWindow {
    /// Covers the whole window.
    pub fn compute_digest(&self) -> Digest {
        let generation_digests = self.generations().map(KeyGeneration::compute_digest);
        Domain::KeyWindow.hash(&(generation_digests, self.list_last_positions()))
    }
}

/// The start, then the records like a vector.
impl BorshSerialize for KeyGeneration {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.start(), self.count_keys() as u32).serialize(writer)?;
        self.iter_records(0).try_for_each(|record| record.serialize(writer))
    }
}

impl BorshDeserialize for KeyGeneration {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (start, key_count) = <(u64, u32)>::deserialize_reader(reader)?;
        let mut generation = Self::new(start);
        for _ in 0..key_count {
            generation.push(KeyRecord::deserialize_reader(reader)?);
        }
        Ok(generation)
    }
}

impl BorshSerialize for KeyWindow {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.generations(), self.list_last_positions()).serialize(writer)
    }
}

impl BorshDeserialize for KeyWindow {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (generations, last_positions) = <_>::deserialize_reader(reader)?;
        Self::from_parts(generations, last_positions).map_err(io::Error::other)
    }
}
