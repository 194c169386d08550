# Hundreds of clients that opened streams each connected to every voter

**Found by:** the developers, as a regression of [the fix of a stale `first_sequence`](bug-stale-first-sequence.md).

**How it showed:** `nuvale bench` needed seconds and thousands of descriptors to open its streams, and missed `--start-at` on a loaded machine.

**Cause:** Each `open_stream` asked a quorum for the head and for newer epochs, on two connections per voter. Connections belong to a key.

**Fix:** Only the read barrier needs a quorum, and its result, a committed size, is the same for every key. Requests that find another
one asking a quorum share the next query, which starts after they arrived. Each then reads its head at that size from `f + 1` nodes, of
which one is honest, and closes the extra connections at once. If the highest answer is a claim that not all of them make, it asks a
quorum as before. So does a request that is alone, or that has waited 2 s.

**Rejected:** Fewer than `f + 1` nodes cannot show that a stream has no later entry. Sharing the certificate in place of its size would
make each client prove it consistent with its own checkpoint. Running the query on one client's open connections would tie the others to
its key and its runtime.

**Result:** A `bench` of 400 members on seven nodes opened 2,169 connections instead of 6,018, and held at most 1,046 descriptors instead of
2,214, in one run each.

**Cost:** A concurrent request waits for up to two queries, and in an outage fails up to 2 s later. On distant nodes that wait dominates. At a
round trip of 60 ms, 100 streams opened 16 at a time took about 9 s instead of 5 s. `bench` now opens 128 at a time, and takes about 2 s.

**Test:** `concurrent_clients_share_a_quorum_and_get_the_current_head`.
