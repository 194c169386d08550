# A bulk request that needs more than one timeout fails on every repeat

**Found by:** an independent model tester of the clients, without a fault.

**How it showed:** At 10 Mbit/s between the gateway and the nodes, a request of 16,000 entries of 1 kB got 504 after 10,962. Each repeat got 503 after
4,068 to 6,102, and appended nothing. So did a repeat of 1,600 entries that had been appended over 250 ms apart. Nothing is lost or duplicated.

**Cause:** A repeat reads every committed entry before it sends a new one, and the whole request has one timeout. No progress carries over to the next request.

**Fix:** The gateway keeps the proofs of a failed request's committed entries, without their payloads. A repeat checks its payloads against those leaf hashes, and opens the stream after the last that matches.

**Rejected:** [Restarting the timeout](bug-slow-repeat-never-ends.md) would break the limit of 22 s per response, on which the documented load balancers rely.
Evicting the oldest proofs at the limit would let three large requests evict each other forever, so the shortest go first.

**Cost:** Memory for up to 100,000 proofs. A restart loses them.

**Test:** `test_a_bulk_request_succeeds_if_it_is_repeated_unchanged`. A proxy simulates the slow link.

**A regression:** An independent model tester of this fix made the gateway retain 570 MB with 4,000 requests that conflicted after one entry. Each saved entry kept the proof of its whole page.
The gateway now saves nothing after a 4xx, keeps at most 64 prefixes, and drops those that are 10 minutes old. `test_rejected_requests_retain_no_memory` shows it.

**A second regression:** Another tester completed 64 failed requests at a later `first_sequence`. Their obsolete prefixes then displaced the shorter one of the only unfinished request.
Above 64 prefixes, the gateway now drops the oldest except the longest. `the_prefix_limit_evicts_the_oldest_prefix_except_the_longest` shows it.
Obsolete prefixes that total 100,000 entries can still displace a shorter one for 10 minutes.
