# A restored standby node kept `log.incomplete` after it had rejoined

**Found by:** an independent model tester of [that marker](bug-export-accepted-a-crashed-log-without-its-counter.md), which caused it.

**How it showed:** The node had caught up and passed `status --verify`. After the loss of its counter, `recovery export --ignore-counter` refused it. Release 0.5.0 accepted it.

**Cause:** Only a vote removed the marker, and a standby node never votes.

**Fix:** Clearing the lost state removes it too.

**Failed attempts:** None recorded.

**Cost:** None.

**Test:** `a_restored_standby_node_is_exported_without_its_counter_once_it_has_rejoined`.
