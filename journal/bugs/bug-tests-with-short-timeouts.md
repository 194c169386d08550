# Two tests had timeouts that a slow machine exceeded

**Found by:** one run of all tests at a load average of 400.

**How it showed:** `check_reports_p2_for_an_enclave_only_ledger` timed out until its load had begun, and `test_a_node_frees_its_disk_after_an_archive_outage_with_short_entries` until its node had caught up.

**Cause:** The first gave `bench` a timeout of 3 s, to shorten its wait after the fork. That timeout also covers the opening of its streams, whose failure ends `bench` before any load. The run kept no output of `bench`, so this is from reading. The second allowed 10 s for fetching and archiving 160 MB.

**Fix:** Both variants of the first use the 60 s of all other loads, and the pinned one sets its fault before the load, which could otherwise end first. The second fails after 60 s without a commit, because the defects that it covers stop the node for good.

**Cost:** Each variant of the first takes up to about 66 s, mostly idle.

**Elsewhere:** `an_entry_that_is_not_signed_is_rejected_and_never_commits` gave its signed entries 8 s, and now 30 s. A test of time ranges needed a recovery among 8 seeds per core, and found none with 3 cores. It now runs at least 256.
