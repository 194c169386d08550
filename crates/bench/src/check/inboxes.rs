//! Compares the pages of inboxes with the entries that name each member as a recipient.

use foldhash::HashMap;
use nuvale_types::{Entry, MemberId};

use super::violation::{Promise, Violations};
use crate::history::{Fingerprint, InboxPage};

#[derive(Default)]
struct Inbox {
    fingerprint: Fingerprint,
    /// The positions at which a page starts or ends and that the scan has not reached, descending.
    boundaries: Vec<u64>,
    prefix_fingerprints: HashMap<u64, Fingerprint>,
}

impl Inbox {
    /// The scan has passed every entry below `size`.
    fn save_fingerprints(&mut self, size: u64) {
        while let Some(boundary) = self.boundaries.pop_if(|boundary| *boundary <= size) {
            self.prefix_fingerprints.insert(boundary, self.fingerprint);
        }
    }
}

pub(super) struct InboxScan(HashMap<MemberId, Inbox>);

impl InboxScan {
    pub fn new(pages: &[InboxPage]) -> Self {
        let mut inboxes = HashMap::<MemberId, Inbox>::default();
        for page in pages {
            inboxes
                .entry(page.member_id)
                .or_default()
                .boundaries
                .extend([page.from_position, page.end_position]);
        }
        inboxes
            .values_mut()
            .for_each(|inbox| inbox.boundaries.sort_unstable_by(|left, right| right.cmp(left)));
        Self(inboxes)
    }

    pub fn push_entry(&mut self, position: u64, entry: &Entry) {
        for member_id in entry.get_envelope().iter().flat_map(|fields| fields.iter_recipients()) {
            if let Some(inbox) = self.0.get_mut(&member_id) {
                inbox.save_fingerprints(position);
                inbox.fingerprint.add_salt(position, &entry.salt);
            }
        }
    }

    /// Skips the pages that end beyond `size`, because another node's copy may be longer.
    pub fn check_pages(&mut self, pages: &[InboxPage], size: u64, violations: &mut Violations) {
        self.0.values_mut().for_each(|inbox| inbox.save_fingerprints(size));
        for &InboxPage { member_id, from_position, end_position, fingerprint } in pages {
            let find_prefix = |position| self.0[&member_id].prefix_fingerprints.get(&position);
            if let (Some(start), Some(end)) =
                (find_prefix(from_position), find_prefix(end_position))
                && end.subtract(*start) != fingerprint
            {
                violations.add(
                    Promise::CompleteInbox,
                    format_args!("the inbox of member {member_id} differs from the ledger at positions {from_position}..{end_position}"),
                );
            }
        }
    }
}
