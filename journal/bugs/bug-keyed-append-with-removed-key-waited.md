# A keyed append with a removed signing key waited for its timeout

**Found by:** a checked history of clients' requests.

**How it showed:** With two of seven nodes paused, the refusal took 2 to 3 s instead of 1 s, which was the whole timeout. With all nodes up it took 20 to 60 ms. With the fix, a gateway refused each of nine such appends after 1.0 to 1.1 s.

**Cause:** A request with a key that an epoch has added waits for a quorum's refusal, and then 1 s for silent nodes that may know a later epoch. The lookup counted that result as one node's claim, and asked the next node, which waited again.

**Fix:** A refusal that a quorum has confirmed ends the lookup.

**Test:** None in the repository, because only a duration differs. It was measured on real processes.
