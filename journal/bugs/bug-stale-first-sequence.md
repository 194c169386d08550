# A stale `first_sequence` made a resumed append lose its entry

**Found by:** an independent model tester of the clients. A tester of recorded histories found the variant during a leader change.

**How it showed:** With the stream's node cut off or lying, `open_stream` reported an old `first_sequence`, and so did the hint of
a failed `append`. A resume with an equal payload then returned an earlier entry's receipt and appended nothing. Once, during a
leader change, even a quorum's `next_sequence` omitted an entry that had been acknowledged 1.6 s earlier.

**Cause:** One node's proved last entry counted as the head. A proof shows that an entry is committed, and not that it is the
last. A quorum's committed prefixes are not enough either: the leader and one follower can hold a certificate, acknowledge it and
fall silent.

**Fix:** `open_stream` without `first_sequence` asks a quorum, and every read from a quorum sets `awaits_validated_blocks`. A node
then answers only once its readable size has reached the largest size that it had validated when the request arrived, or once
those blocks are discarded.

An acknowledged entry is in a block that at least `quorum` nodes validated before they voted. Two quorums share more than `f`
nodes, so one that answers is honest and has validated the block. A committed block is never discarded, so that node's answer
includes it, with a proof. If an answer reveals a newer epoch, the client asks that epoch's voters.

**What failed or was rejected:** Two designs were rejected unbuilt. Committing an empty block per query, as complete time ranges
do, makes an idle ledger write and depends on clocks. Taking the validated size from `GetStatus` needs two round trips and a gRPC
connection per node.

**Cost:** Opening a stream takes one more round trip, a connection to every voter and, on a busy ledger, one commit latency. The
client closes the surplus connections within about a second. While no quorum passes the barrier, heads, lists and absence are
unavailable. Nodes before 0.4.0 ignore the flag.

**Test:** `a_lagging_node_does_not_decide_first_sequence` and
`a_quorum_that_lacks_an_acknowledged_entry_does_not_report_it_absent` with mock nodes, and
`no_read_ends_before_a_block_that_may_be_committed` with real ones.
