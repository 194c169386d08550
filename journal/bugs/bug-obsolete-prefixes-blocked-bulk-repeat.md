# Obsolete prefixes blocked the repeat of a bulk request

**Found by:** an independent model tester of [the limit of 64 prefixes](bug-gateway-retained-memory-after-conflicts.md), which caused it.

**How it showed:** A caller completed 64 failed requests at a later `first_sequence`. At 2 Mbit/s, seven repeats of the only unfinished request then all got 503.

**Cause:** Only a success with the same `first_sequence` removed a prefix. At the limit the gateway evicted the shortest, which it had just saved.

**Fix:** Above 64 prefixes, it drops the oldest except the longest. Obsolete prefixes that total 100,000 entries can still displace a shorter one for 10 minutes.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `the_prefix_limit_evicts_the_oldest_prefix_except_the_longest`, which was not run without the fix.
