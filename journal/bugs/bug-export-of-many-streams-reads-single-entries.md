# The export of many streams took a round trip per entry

**Found by:** an independent model tester of the fix that [limited the export's buffers](bug-export-fails-on-slow-link.md), which caused it.

**How it showed:** With 1,000 streams and a round trip of 30 ms, an export of 24 MB took 57 s instead of 21 s. With mixed entry sizes it downloaded 387 MB.

**Cause:** Each stream got 32 MiB / 1,000 = 33 kB, also while the others had nothing more to read. That is one long entry, and the merge cannot pass a stream's last buffered entry.

**Fix:** Only streams with unread entries share the bytes, and each gets at least 256 KiB. Both of the tester's exports now take 20 to 21 s and download 32 MB.

**Cost:** 1,024 streams of long entries can buffer 384 MiB instead of 48 MiB.

**Test:** `a_member_reader_of_many_streams_reads_several_long_entries_per_request`.
