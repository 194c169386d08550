# The status page denied recent commits and overstated a latency

**Found by** an independent model tester of operations, in a browser.

**Symptom.** The page of a node with a paused enclave said "No recent commits" while appends committed through that node. After a stall of 11 s, it
showed a p99 of 16 s.

**Cause.** To exclude catch-up, the page discarded its samples at each poll while the node was unavailable for any cause. It then compared the one
remaining sample with itself. It also interpolated a quantile within a bucket whose bounds differ by 50%, and showed the result as a measurement.

**Fix.** Only the causes that imply catch-up discard the samples, and with one sample the page says "Not measured yet". A quantile is shown as the
bounds of its bucket, such as "11–16 s".

**Rejected.** More buckets would multiply the exported series, and only shrink the error.

**Cost.** The page shows a range instead of one number.

**Tests,** in `python/tests/operations/test_status_page.py`: `test_node_with_a_paused_enclave_shows_its_commits` and
`test_long_commit_latency_is_shown_in_full`, which had accepted "82 s" for a commit of 70 s.
