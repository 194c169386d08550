# A repaired certificate hid a gap from the audit

**Found by:** an independent model tester of [the search for blocks that are logged again](bug-audit-missed-relogged-first-blocks.md), which caused it.

**How it showed:** The first record of a joined part, a certificate, was damaged and replaced with padding. The audit called the honest node `invalid` instead of exiting 3.

**Cause:** With such padding, the audit no longer looked for a gap [behind discarded blocks](bug-discarded-blocks-hid-missing-history.md).

**Fix:** That check searches the whole part too.

**Failed attempts:** None recorded.

**Cost:** One more read of such a part.

**Test:** `padding_before_a_joined_part_leaves_a_gap_unless_its_first_blocks_are_logged_again`, with a simulated repair.
