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

**See also:** [The gateway retained memory after conflicting bulk requests](bug-gateway-retained-memory-after-conflicts.md).

**See also:** [Obsolete prefixes blocked the repeat of a bulk request](bug-obsolete-prefixes-blocked-bulk-repeat.md).
