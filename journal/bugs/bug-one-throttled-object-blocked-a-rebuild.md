# One object that gave only HTTP 503 blocked a rebuild and all evictions

**Found by** a developer, by reading, and reproduced with a simulated store.

**Symptom.** A start that had to rebuild `index/` repeated one read without end. A running node evicted no file after that object, and never uploaded it again.

**Cause.** HTTP 429 and 503 always counted as throttling of the whole store. The check for an object that fails alone applied only to other server errors, and a rebuild did not apply it to timeouts either.

**Fix.** A rebuild applies the check to every transient fault. On a running node, a throttled verification reads another segment. Once only that object has failed for six timeouts, its errors count as
server errors, and it is restored. Counting them so at once would make a busy store cause restorations.

**Cost.** Up to two more reads of 4 MiB per throttled verification. Clients' reads cause none.

**Test.** `a_rebuild_ends_the_log_before_an_object_that_alone_gives_only_server_errors`, `an_object_that_alone_gives_only_status_503_holds_up_no_eviction`.
With the fix reverted, the first was still running when it was killed after 300 s, and the second timed out without an eviction. No real store was tried.
