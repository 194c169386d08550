# Large recent blocks fill the disk of an archiving node

**Found by:** an independent model tester of the storage fixes.

**How it showed:** Under bursts of 1 to 10 MB, a node with a disk of 50 or 100 MB stayed `disk_full`, with a working archive and no backlog of uploads. That happened in a catch-up and
without any fault, so [the fix for catch-ups](bug-catch-up-fills-an-archiving-disk.md) covers only small blocks. A restart rarely helped. No data was lost. Release 0.6.0 fails likewise.

**Cause:** From the segments and the code: the catalog keeps 192 blocks whatever their size, and a snapshot releases only earlier segments. By calculation, they can take 1.5 GiB.

**Fix:** None. No fix was attempted, because no time was left. The bug is open, and listed in the README's known issues.

**Test:** `test_an_archiving_node_frees_the_space_of_large_blocks` is expected to fail. It passes with the same volume in appends of 50 KB.
