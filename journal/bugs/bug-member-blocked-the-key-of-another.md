# One member blocked another's idempotency key

**Found by:** independent model tests of the clients and of the limits, and a review of the design.

**How it showed:** A member found a key with the index term of another's future key, in about a minute, and appended it 16 times. Every node refused lookups of the victim's key for 8 days.
Without any intent, a search by reference read all entries of a member whose ID was equal modulo 65,536.

**Cause:** A key's term had 46 bits of a public hash and no member, and 16 foreign candidates failed the lookup. A reference's term had 16 bits of the member ID.

**Fix:** Each such term has 62 bits of the hash and the whole ID. Runs of 0.8.0 stay in use, and there a lookup passes any number of foreign entries. See [the decision](../key-terms-and-window.md).

**What remains:** In a run of 0.8.0, colliding entries are still read. No new entry gets there, and keys leave the window after 9 days. Deleting `index/envelopes/` rebuilds the runs.

**Cost:** About 5 bytes more per entry with all three fields, as calculated from the encoding, and a larger memtable.

**Tests:** `a_search_reads_no_entry_of_another_member`, `a_run_of_release_0_8_0_is_searched_without_a_rebuild`.
