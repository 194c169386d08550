# A recent time range needed the archive

**Found by** an independent model tester of the core, twice.

## The search read archived headers

**Symptom.** With unreachable archives, `list`, `export` and `read` with `--since` a moment ago exited 3 after a restart, or once the cache had lost the old headers.

**Cause.** The binary search over an epoch's heights starts with old headers, whatever the bound is.

**Fix.** Every search over heights now works like the one over block rows. A first pass takes each archived header for an earlier one, and a second searches what that leaves open.

**Cost.** One more read of a row per probe that misses the cache. A search for an archived block first makes some probes that read no archive.

**Test.** `a_search_for_a_recent_time_needs_no_archive`.

## A crash lost the index of evicted blocks

**Symptom.** Nodes that were killed together with their archives refused every time range until the archives returned.

**Cause.** `index/times` was saved every 10 s, and eviction did not wait for that. The start then needed the headers of evicted segments.

**Fix.** Each round of eviction saves the index before it deletes a file.

**Cost.** One small durable write per round, on the evictor's thread. If that write fails, as on a full disk, eviction continues.

**What remains.** From reading: headers that the index has yet to read, as of a history that is being fetched, can still be evicted first.

**Test.** `the_time_index_needs_no_archive_after_a_crash`.
