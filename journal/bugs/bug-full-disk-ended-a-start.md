# A full disk ended a start or a join

**Found by** independent model testers, in runs with random faults and with a file system without free inodes.

**How it showed.** A node that reported `disk_full` was restarted, and exited with "No space left on device" at every start. Its archiver therefore freed nothing.

**Cause.** Only the writes of a running node waited for space. Those of the replay, the statement store's load, the disk probe's file, an adopted snapshot and received recovery proofs did not.

**Fix.** A short replay keeps its index pages in memory if they cannot be written, and leaves out what it can write later. Any other step of a start or a join is repeated once a second, while the
node reports `disk_full` and still stops on a signal. The probe creates its file when it can. A failed atomic write removes its temporary file.

A failed sync of a table still stops a running node, because repeating it could hide dropped pages.

**Cost.** On a full disk, the index pages of up to three snapshot intervals stay in memory.

**Tests.** `a_start_without_space_for_index_pages_serves_reads` in `crates/storage/tests/storage/full_disk.rs`, and `a_start_is_repeated_if_a_write_lacks_space` in `crates/cli/tests/processes/storage.rs`.

## What remained

A restarted node still served no reads while it waited, `status` called it unreachable, and without a counter file it exited after 30 s.

| Cause | Fix |
|---|---|
| Opening the statement store commits a transaction | If that lacks space, the load reads the active database like a sealed one. The first write opens it again, and waits |
| The client port was bound and not served during that wait | It is bound afterward, and serves the start's status until then |
| On a copy-on-write file system, the rewrite of the log's last write needs space | The start syncs, drops the cached pages, and continues if the disk has those bytes |
| The enclave stored its lost state before its first answer | Without space it answers at once, because an empty file means the same. Every signature still waits for a write |
| The enclave exited if it could not create its directory | It exits with code 3, and a node that has started it waits and repeats |

Letting the replica start before the statement store was rejected, because R1 needs the stored statements.

**Tests.** `a_node_that_restarts_on_a_full_disk_serves_reads` in `crates/cli/tests/processes/system_faults.rs`, `a_start_on_a_full_copy_on_write_disk_serves_reads` in `crates/storage/tests/storage/full_disk.rs`,
and `python/tests/operations/test_start_on_full_disk.py`, which fills real file systems.
