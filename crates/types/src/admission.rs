//! What an epoch requires of a new entry. Nodes check it before they batch a submission, and clients before
//! they sign one. Execution does not check recipients, so committed entries stay valid.

use crate::{Committee, MemberId};

/// Why the nodes of an epoch do not admit an entry. An earlier epoch may have committed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    TooLarge { length: usize, limit: usize },
    UnknownRecipient(MemberId),
}

impl Committee {
    /// `stored` includes the entry's envelope.
    pub fn check_admission(&self, stored: &[u8]) -> Result<(), Violation> {
        let (length, limit) = (stored.len(), self.configuration().limits.max_entry_bytes as usize);
        if length > limit {
            return Err(Violation::TooLarge { length, limit });
        }
        self.find_unknown_recipient(stored)
            .map_or(Ok(()), |id| Err(Violation::UnknownRecipient(id)))
    }

    /// A recipient of the entry `stored` that is no member in this epoch.
    pub fn find_unknown_recipient(&self, stored: &[u8]) -> Option<MemberId> {
        self.parse_envelope(stored)?.iter_recipients().find(|id| self.get_member(*id).is_err())
    }
}
