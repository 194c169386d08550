# A signed loss stopped every member's keyed appends for 9 days

**Found by:** the design of the envelope index, as a known issue.

**How it showed:** After a loss of one member's entries, another member's keyed appends timed out.

**Cause:** Every lookup needed every position of the retention period.

**Fix:** A node compares the length of each keyed stream before and after the loss, and ignores the gap for a member whose lengths are equal. The later length comes from the stream's next entry or from the node's own state, and never from the unconfirmed snapshot after the loss.

**Test:** `a_signed_loss_makes_only_the_keys_of_its_members_unknown`, and `a_member_without_lost_entries_appends_keys_after_a_signed_loss`, which was expected to fail before.
