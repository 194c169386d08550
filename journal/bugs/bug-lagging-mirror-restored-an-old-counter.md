# A lagging mirror restored an old counter, and XFS lost the counter with one page

**Found by** an independent model tester of durability, as what remained of [an earlier fix](bug-adjacent-damage-restored-an-old-counter.md).

**How it showed.** After a power loss, the mirror was many writes behind. Damage to both pages of the newest slot then looked like a torn write, so the enclave used the previous
counter, and evidence could name an honest node. And on XFS, one unreadable page of a slot gave lost state.

**Cause.** The mirror was written without a sync. The start read through the page cache, which on XFS reads many pages as one unit and fails all of them together.

**Fix.** The mirror is durable before each response. A second thread writes it at the same time as the slot, so a vote still waits for two writes in sequence. A torn write can now destroy
the mirror and the older slot, but not the newest slot. The first write of a process writes the slot first, because the mirror may then be the only copy of the newest record.
A failed write of the mirror stops the enclave, like one of a slot. A start reads with direct I/O.

**Rejected.** The mirror after the slot adds a third write in sequence to each vote. An invalid slot as lost state lets one power loss stop every node (R3).

**What no fix reaches.** If every copy of the newest record is overwritten, in the slot and 256 KiB away, the file is that of a torn write or an old counter. A file that release 0.4.0
wrote last can still have a lagging mirror.

**Cost.** One more synchronous write of 4 KiB per write of the counter, in parallel, and one thread.

**Tests.** `a_write_succeeds_only_once_the_mirror_is_durable` in `crates/enclave/src/counter_file.rs`. `python/tests/operations/test_counter_disk.py` shuts down a real XFS without a flush, and
gives it a real `EIO`. The earlier test of the first fault forged a lagging mirror, which is now the state of a torn write alone.
