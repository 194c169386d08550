# A damaged header discarded a log of one segment

**Found by** an independent model tester of durability.

**How it showed.** After one bit of the only segment's header was changed, the node started with no entries and wrote a seal over its first record.

**Cause.** Without a valid header the start drew a new log ID. Every record's checksum covers that ID, so all of them were invalid.

**Fix.** The start tries the ID in the damaged header, and each that differs from it in one byte, against the first record. Otherwise it takes the ID from `log.end`. It then
repairs the header like any other.

**Cost.** None.

**Test.** `damaged_header_of_the_only_segment_loses_no_record` in `crates/storage/tests/storage/lost_files.rs`.
