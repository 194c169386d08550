//! Keeps apart the continuations of one log.
//!
//! A node that is restored from a backup fetches its newest blocks again, at other offsets. Its files
//! then differ from objects of the same names, which newer backups need. It starts a branch instead
//! of replacing those.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::generate_random_bytes;

/// Ordered after its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Branch {
    /// The earlier segments are those of the parent.
    pub first_segment: u32,
    pub parent_id: u32,
    pub id: u32,
}

impl Branch {
    /// Its objects are directly below the log's prefix.
    pub const ROOT: Self = Self { first_segment: 0, parent_id: 0, id: 0 };

    pub fn create_child(self, first_segment: u32) -> Self {
        let id = u32::from_le_bytes(generate_random_bytes()).max(1);
        Self { first_segment, parent_id: self.id, id }
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let ["branch", first_segment, parent_id, id] = name.split('.').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let parse_id = |text| u32::from_str_radix(text, 16).ok();
        let (parent_id, id) = (parse_id(parent_id)?, parse_id(id)?);
        let branch = Self { first_segment: first_segment.parse().ok()?, parent_id, id };
        (branch.to_string() == name).then_some(branch)
    }
}

/// The name below the log's prefix.
impl fmt::Display for Branch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::ROOT => Ok(()),
            Self { first_segment, parent_id, id } => {
                write!(formatter, "branch.{first_segment:010}.{parent_id:08x}.{id:08x}")
            }
        }
    }
}
