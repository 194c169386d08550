# The index exhausts the reserve of a small disk

**Found by:** an independent model tester of the storage fixes.

**How it showed:** The archive was unavailable until entries of 100 or 200 bytes had filled a disk of 50 to 500 MB. After its return the node stayed `disk_full`: the archiver could not write
`archive.tmp`, or the index took each freed byte. A restart helped in 1 of 5 runs, and more space helps. No data was lost. Release 0.6.0 fails likewise.

**Cause:** From the logs and the code: only the log stops at the reserve. Commits continue for 64 MiB beyond the durable log, and `write_index_pages` has no budget.
For entries of 100 bytes it writes about 15 MB, which by calculation exceeds the reserve of a disk below about 750 MB.

**Fix:** The reserve is 512 MiB, or an eighth of a smaller disk. That alone failed 4 of 4 runs on 128 MiB: the flusher waits up to 2 s for the log of a snapshot, so pages of blocks
that were already logged took the reserve too, about 8 MB by calculation. The log's budget now counts unwritten pages as used, and 3 of 3 runs pass.

**Test:** `test_a_node_frees_its_disk_after_an_archive_outage_with_short_entries`.
