# An idle node with a full disk stayed ready

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two disks filled while no entry arrived. The status asked for no action, and `configuration submit` started an epoch whose quorum needed one of those nodes.

**Cause.** A disk counted as full only while a write waited. The idle probe overwrites one allocated byte, which succeeds on a full disk.

**Fix.** The probe also compares the free space with the log's reserve.

**Cost.** One more `statvfs` a second.

**Test.** `an_idle_node_reports_a_disk_without_the_reserve` in `crates/storage/tests/storage/full_disk.rs`.
