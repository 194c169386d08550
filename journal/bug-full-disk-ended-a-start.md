# A full disk ended a start or a join

**Found by** independent model testers, in runs with random faults and with a file system without free inodes.

**How it showed.** A node that reported `disk_full` was restarted, and exited with "No space left on device" at every start. Its archiver therefore freed nothing.

**Cause.** Only the writes of a running node waited for space. Those of the replay, the statement store's load, the disk probe's file, an adopted snapshot and received recovery proofs did not.

**Fix.** A short replay keeps its index pages in memory if they cannot be written, and leaves out what it can write later. Any other step of a start or a join is repeated once a second, while the
node reports `disk_full` and still stops on a signal. The probe creates its file when it can. A failed atomic write removes its temporary file.

A failed sync of a table still stops a running node, because repeating it could hide dropped pages.

**Cost.** On a full disk, the index pages of up to three snapshot intervals stay in memory.

**Tests.** `a_start_without_space_for_index_pages_serves_reads` in `crates/storage/tests/storage/full_disk.rs`, and `a_start_is_repeated_if_a_write_lacks_space` in `crates/cli/tests/processes/storage.rs`.
