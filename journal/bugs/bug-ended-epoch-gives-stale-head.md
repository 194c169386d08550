# A quorum of an epoch that had ended gave a stale head

**Found by:** an independent model tester that tried to break the clients' fixes.

**How it showed:** Three nodes were cut off between a configuration change and the next epoch's first commit. With two older ones,
they gave a client of the old epoch a stale `first_sequence`, and two orders got one position.

**Cause:** The [read barrier](bug-stale-first-sequence.md) intersects quorums of one epoch. The last certificate of an epoch does
not show that another has begun.

**Fix:** After its barrier, each node is also asked for the epoch proofs. If the epoch has ended, an honest voter of its last
block is among the quorum and has the proof. The client then asks the new voters.

**Cost:** One more round trip, and a short-lived gRPC connection to every voter. A field for the node's epoch in the responses
would save both.

**Test:** `a_quorum_whose_last_certificate_ends_its_epoch_reveals_the_next_one`.
