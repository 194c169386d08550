# A recent time range needed the archive

**Found by** an independent model tester of the core.

**Symptom.** With unreachable archives, `list`, `export` and `read` with `--since` a moment ago exited 3 after a restart, or once the cache had lost the old headers.

**Cause.** The binary search over an epoch's heights starts with old headers, whatever the bound is.

**Fix.** Every search over heights now works like the one over block rows. A first pass takes each archived header for an earlier one, and a second searches what that leaves open.

**Cost.** One more read of a row per probe that misses the cache. A search for an archived block first makes some probes that read no archive.

**Test.** `a_search_for_a_recent_time_needs_no_archive`.

**See also:** [A crash lost the time index of evicted blocks](bug-crash-lost-the-time-index-of-evicted-blocks.md).
