# The first keyed append waited for a history without keys

**Found by:** an independent test of the operators' tools.

**How it showed:** On a ledger with only numbered entries, three of four voters were replaced while the new nodes fetched their history. Each `submit` passed, `status` saw nothing missing, and every keyed append timed out.

**Cause:** The count of unindexed entries was 0 without a keyed stream, but a lookup was still unknown within the missing history.

**Fix:** If the stream heads of a node's last join snapshot have no keyed stream, no key precedes it. The lookups, the count and the backfill all start there. The heads are those from which the node votes.
The `resume` of a signed loss does not count, because its heads may be false. Nor does an earlier snapshot, which may be of a dropped branch.

**Rejected:** Counting the missing history as unindexed. That would refuse safe changes, and keyed appends would still wait after a recovery.

**Cost:** A start reads the snapshot's stream heads once more.

**Test:** `a_join_needs_the_history_for_lookups_only_if_its_snapshot_has_a_keyed_stream`.
