# A power loss, or a start during an archive outage, forgot found damage

**Found by:** the developers, from reading. An independent model tester of durability reproduced the power loss.

**How it showed:** A node lost power after a read had found damage. It then counted as a complete copy while its audit failed.

**Cause:** `pending.repairs` was not synced. A start deleted it before checking it, and gave up at the first error of the archive.

**Fix:** [The list](bug-found-damage-was-forgotten.md) is replaced atomically, has a checksum, and is durable before a repair begins. A start keeps each entry that it cannot check.

**Failed attempts:** None recorded.

**Cost:** Two syncs for each newly found damage.

**Test:** `damage_counts_after_a_restart_with_an_empty_damaged_or_earlier_list`.
