# An archive's outage hid known damage for a minute

**Found by:** an independent model tester of the archive's checks, as a lead that the maintainers reproduced.

**How it showed:** Every archived object but the marker was deleted. The node listed the damage, yet `status` counted it as a complete copy for 60 s.

**Cause:** Health ignored damaged objects while the archive was unreachable, and an outage excludes a node only after a minute.

**Fix:** A node with damaged objects reports `history_missing` from the start of an outage.

**Cost:** If an outage makes a read take an intact object for missing, the node is excluded a minute earlier.

**Test:** `test_a_damaged_archive_is_no_complete_copy_during_an_outage`.
