# `recovery export` accepted a running node that waited for disk space

**Found by** an independent model tester of durability, before the wait was released.

**How it showed.** A node restarted on a full btrfs disk, and the export succeeded. Once space was free, the same process voted for an entry that its report lacked.

**Cause.** The export detects a running node by the data directory's lock, which each failed attempt to open the storage released until the next one.

**Fix.** The start holds the lock across its attempts, in a `RetainedLock`.

**Cost.** No additional I/O.

**Test.** `python/tests/operations/test_export_on_full_disk.py`, which needs root. A start on a full btrfs no longer waits, so the test leaves it no inode instead.
