# A zeroed or older last segment hid every record since the last snapshot

**Found by** a model reviewer of the argument in [an earlier fix](bug-truncation-after-a-crash-was-invisible.md), by reading. The test below reproduces it on the storage crate.

**How it showed.** After a crash, the end of the last segment was zeroed, or the segment was replaced with an earlier copy. `recovery export --ignore-counter` accepted the log, so a plan could drop
entries that the node had voted for. The loss could reach back to the last snapshot or start, which is hours on a quiet ledger.

**Cause.** Only a start, a clean stop and every 1,024th segment wrote `log.end`. The argument that detection needs a write per vote holds only for the newest votes.

**Fix.** A thread writes the durable end to `log.end` once a second while the log grows. The file never names bytes that are not durable, so a torn write is still no loss, and an intact log still
exports after `kill -9` without its counter. A failed update is logged once and repeated every second. Backups do not copy the file.

| Rejected | Why |
|---|---|
| Refuse `--ignore-counter` after every crash, or ask for a confirmation | An intact log must recover after a crash and the loss of its counter, and a disaster usually crashes the survivors |
| Write the file in the log's thread | Two more syncs would delay a vote every second |

**Not covered.** The last second before the crash, a crash of release 0.4.0 or earlier, and an earlier copy that includes `log.end`.

**Cost.** One thread per log. While the log grows, one small file and two syncs per second, outside the path of a vote. Not measured.

**Test.** `zeroed_or_older_last_segment_is_visible_after_a_crash` in `crates/storage/tests/storage/lost_files.rs`.
