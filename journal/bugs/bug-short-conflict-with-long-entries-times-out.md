# Short entries that conflict with long ones time out

**Found by:** an independent model tester of [the limit on a query's bytes](bug-repeat-of-long-entries-fails-on-slow-link.md).

**How it showed:** A stream held 60 entries of 60 kB. At 1 Mbit/s, 60 other entries of 200 bytes under the same sequence numbers timed out on every attempt, and got no conflict. Release 0.5.0 fails likewise.

**Cause, from reading:** `get_range_query` assumes that the committed entries are as long as the queued ones, so it requests all 60.

**Fix:** Only the node knows the lengths, so a writer sends its limit as `max_payload_bytes`, and the node ends the page there.

**Rejected:** Shortening the query after a timeout comes too late, because the entries have expired by then.

**Cost:** `ReadStreamRequest` has a new field. Nodes before 0.7.0 ignore it.

**Tests:** `short_entries_that_conflict_with_long_ones_are_rejected_on_a_slow_link`, with mock nodes and a simulated link.
`test_short_entries_that_conflict_do_not_download_as_many_long_ones` counts the bytes of real nodes.
