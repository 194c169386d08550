# Damage to 8 KiB restored an old counter, and one unreadable page lost it

**Found by** an independent model tester of durability, as two leads in [an earlier fix](bug-damaged-counter-names-an-honest-node.md).

**How it showed.** In a test, zeros in both pages of the newest slot gave the previous counter, without lost state. And one `EIO` anywhere in the file's 6 MiB
discarded every copy.

**Cause.** A record's two copies are adjacent, so that one write stores both. The file was read with one call.

**Fix.** Once a slot is durable, the enclave copies its record to a mirror 256 KiB away, without a sync. A mirror that is newer than the intact slot is the counter.
A torn write never reaches the mirror, so it is still no lost state. A synchronous mirror would add a third synchronous write to each vote.

The file is read page by page. Unreadable pages are ignored if each slot has an intact record and both downgrade guards are intact.

**What remains.** The mirror may lag after a power loss. Damage to both pages of the last write before it still looks like a torn write.

**Cost.** One buffered write of 4 KiB per write of the counter, not measured.

**Tests.** `damage_to_a_whole_slot_leaves_the_newest_counter` in `crates/enclave/tests/counter_file.rs`, and the test in `crates/enclave/src/counter_pages.rs`,
which simulates `EIO`.
