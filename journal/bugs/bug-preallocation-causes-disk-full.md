# Preallocated space makes a node report a full disk

**Found by:** an independent model tester of the storage fixes.

**How it showed:** A node without an archive caught up on a disk of 100 MiB, and stayed `disk_full` until a restart, with 11 MB of preallocated, unwritten log.
That happened in 3 of 10 catch-ups on 95 MB, 1 of 10 on 90 MB and 0 of 13 on 80 MB. Release 0.6.0 failed 2 of 13 on 80 MB.

**Cause:** From the code: a preallocation may take the whole budget, so any other write takes the free space below the reserve. `wait_for_reserve` and `check_reserve` count
preallocated space as used, and the log then waits for twice the reserve.

**Fix:** None. No fix was attempted, because no time was left. The bug is open, and listed in the README's known issues.

**Later fix:** The log's checks count preallocated bytes as free. `preallocated_space_counts_as_available_to_the_log` replaces the test below, whose setup failed in a third of its runs.

**Test:** `test_a_node_with_preallocated_space_is_not_full` is expected to fail. Repeated catch-ups alone showed the bug in only 1 of 10 runs, with 44 MB unwritten.
The test therefore simulates the other write with a file that leaves 32 KiB less than the reserve. It failed in 2 of 3 runs, and skipped the third, which had too little preallocated space.
It passes with a restart after that write.
