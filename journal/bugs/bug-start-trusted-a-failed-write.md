# A start trusted the cached pages of a failed write

**Found by** an independent model tester of durability.

**How it showed.** Seven nodes with `direct_io = false` shared a thinly provisioned pool, which ran out during an append. They were restarted and served every entry.
After a power loss, 57 acknowledged entries were in no log.

**Cause.** Linux keeps the pages of a failed write in its cache, marked clean. The replay read them, and the start's `fdatasync` had nothing to write. Later appends
then followed a hole on the disk. Voting only for logged blocks does not remove the cause, because the restarted node takes those blocks for logged.

**Fix.** A start writes the records of the last write again, from the bytes that the replay has checked. Every earlier write had succeeded before that one began.
It does so with direct I/O too, because some file systems accept the flag and use their cache anyway. A failed write or sync of any segment or table also
drops the file's cached pages, which covers failed repairs. Dropping them alone would not do: it is only advice, and the process can be killed first.

A page that is unreadable when the start is about to write it back now fails the start. It used to be replaced with filler bytes.

**Cost.** One synchronous write per start, usually of a few pages and at most about 12 MiB.

**Test.** `records_of_a_failed_write_are_durable_once_a_start_has_replayed_them` in `crates/storage/tests/storage/failed_writes.rs`, on a simulated cache and device.
