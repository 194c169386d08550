# An export to a slow reader failed after any fault

**Found by:** an independent model tester of the clients.

**How it showed:** A member's `export` wrote to a program that took over a timeout per page. After a configuration change or the pause of one node, it exited 3.

**Cause:** The next page's request ran on the thread that blocked on stdout. Its deadline passed meanwhile, so it could fetch no epoch and try no other node.

**Fix:** Each page is read in a task. No other command overlaps a request with its output on one thread.

**Cost:** One task per page.

**Test:** `test_an_export_to_a_slow_reader_continues_after_a_configuration_change`.
