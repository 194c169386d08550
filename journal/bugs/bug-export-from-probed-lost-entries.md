# A member's export from a position after a signed loss timed out

**Found by:** the developers, as a known issue.

**How it showed:** `export --from` exited 3 for a member with lost entries.

**Cause:** The binary search for the first sequence number read a lost entry. Only a reader with a time bound used the length that the nodes state.

**Fix:** Every reader of all of a member's streams uses it. Such a reader already relies on the nodes for the list of those streams.

**Test:** `a_member_with_lost_entries_exports_from_a_position_after_the_loss`, which was expected to fail before, and `a_member_exports_its_entry_in_the_block_after_a_loss`.
