# The `submit` of 0.5.0 removed the only holder of restored entries

**Found by:** an independent model tester of [the comparison of gaps before a removal](bug-lost-blocks-outranked-a-restored-copy.md), which caused it.

**How it showed:** The holder was killed while its peers copied from it. They counted as complete within 20 s, the `submit` of 0.5.0 replaced the holder, and no node had position 1400.

**Cause:** A check in the new client had replaced the nodes' rule on which the earlier client relied.

**Fix:** A node remembers which peers have sent it lost blocks, and needs their refusal. The linked file covers restarts and failed reads.

**Failed attempts:** None recorded.

**Cost:** The upgrade to 0.6.0 starts with the operators' tools.

**Test:** `copies_are_incomplete_while_a_restored_backup_has_their_lost_blocks`.
