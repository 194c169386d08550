//! The promises, and the operations that show one to be broken.

use std::collections::BTreeMap;
use std::fmt;

/// How many operations are shown for each broken promise. The rest are only counted.
const MAX_EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    ExactlyOnce,
    StreamOrder,
    NoForgedEntry,
    CompleteInbox,
    CompleteLookup,
}

impl fmt::Display for Promise {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::P1 => "P1 (an acknowledged entry has a certificate and keeps its position)",
            Self::P2 => "P2 (no two clients see different entries at one position)",
            Self::P3 => "P3 (a client's reads include its acknowledged appends)",
            Self::P4 => "P4 (nothing commits without a quorum)",
            Self::P5 => "P5 (conflicting votes are kept as checkable evidence)",
            Self::ExactlyOnce => "exactly-once (an entry is appended once, or never if rejected)",
            Self::StreamOrder => "stream-order (a stream's entries keep their submission order)",
            Self::CompleteInbox => {
                "complete-inbox (an inbox has exactly the entries to its member)"
            }
            Self::CompleteLookup => "complete-lookup (a reference finds exactly its entries)",
            Self::NoForgedEntry => "no-forged-entry (every entry comes from its member)",
        })
    }
}

#[derive(Clone, Debug, Default)]
struct Examples {
    total_count: u64,
    descriptions: Vec<String>,
}

/// Displays only the broken promises.
#[derive(Clone, Debug, Default)]
pub struct Violations(BTreeMap<Promise, Examples>);

impl Violations {
    pub(super) fn add(&mut self, promise: Promise, description: fmt::Arguments<'_>) {
        let examples = self.0.entry(promise).or_default();
        examples.total_count += 1;
        if examples.descriptions.len() < MAX_EXAMPLES {
            examples.descriptions.push(description.to_string());
        }
    }

    pub fn get_broken_promises(&self) -> Vec<Promise> {
        self.0.keys().copied().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, Examples { total_count, descriptions }) in &self.0 {
            writeln!(formatter, "{promise} is broken; violations: {total_count}")?;
            descriptions.iter().try_for_each(|text| writeln!(formatter, "  {text}"))?;
        }
        Ok(())
    }
}
