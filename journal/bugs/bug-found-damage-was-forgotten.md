# Found damage was forgotten

**Found by** an independent model tester of durability. The developers had recorded the case of a power loss, and that tester reproduced it. A second model tester found the last
three cases below.

**How it showed.** In each case the node counted as a complete copy while its audit failed:

- It restarted during the repair of a missing segment, or lost power after a read had found damage.
- A lost segment had more than 65,536 blocks.
- A read found one block of an unreadable page, whose repair left filler bytes in the neighboring records.
- The sector stayed unreadable after the repair's write.
- `log/` was deleted, so repairs wrote nothing.

**Cause.** `pending.repairs` listed single blocks, without a sync, and only after the repair had created the file again. The queue dropped what exceeded its limit. A start deleted
the list before it had checked it, and gave up at the first error of the archive. A repair counted once its write returned. Damaged index pages did not count in the health at all,
and a damaged certificate record only gave receipts a later time.

**Fix.** The list is replaced atomically, has a checksum, and is durable before a repair begins. Damage beyond one block or page, and whatever the queue has no room for, is listed as a whole file.
A file stays listed until a check finds all of it intact, so the list is bounded by the number of files and needs no ranges. A start keeps each entry that it cannot check, and lists
every local file if the list is damaged. Repairs are read back. Listed files and damaged pages exclude the node from the complete copies. A read that meets a damaged certificate fails.

**Cost.** Two syncs for each newly found damage, and two reads of a listed file.

**Tests.** In `crates/storage/tests/storage/known_damage.rs`: `rest_of_a_lost_segment_counts_as_damage_after_the_repair_of_one_block_and_a_restart`,
`damage_counts_after_a_restart_with_an_empty_damaged_or_earlier_list`, `damage_beyond_the_capacity_of_the_queue_is_repaired`, `damaged_certificate_fails_the_read_and_is_repaired` and
`repair_fails_while_the_log_directory_is_missing`. In `disk_faults.rs`: `repair_of_one_block_on_an_unreadable_page_leads_to_that_of_its_neighbors` and
`block_that_stays_unreadable_after_its_write_is_not_repaired`.

**See also:** [A power loss, or a start during an archive outage, forgot found damage](bug-power-loss-forgot-found-damage.md).
