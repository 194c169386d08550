# The audit refused a repaired joined part with small segments

**Found by:** an independent model tester of the audit's fixes.

**How it showed:** With 16 KiB segments, a node lost the first blocks of its joined part before it had logged a certificate. After the repair, 5 of 21 audits exited 3.

**Cause:** The node logs those blocks again after their descendants, and the audit searched only two segments for them.

**Fix:** It searches the whole part if padding precedes its first block. Always doing so would read every joined part whose history is still missing.

**Cost:** Such a part is read twice while its history is missing.

**Test:** `a_joined_part_is_continuous_if_its_damaged_first_block_is_logged_again_segments_later`.

**See also:** [A repaired certificate hid a gap from the audit](bug-repaired-certificate-hid-a-gap-from-the-audit.md).
