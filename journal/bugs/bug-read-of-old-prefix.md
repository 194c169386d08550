# A read ended at the old prefix of a node that was cut off

**Found by:** recorded by the developers, and reproduced by independent model testers of the clients and the connectors.

**How it showed:** `read` exited 0 with 1 of 1,000 entries, from an honest node without peers. For the same reason, the second of
two gateways omitted the member's append 10 s after the first had acknowledged it.

**Cause:** A read took the first node's newest certificate for the end of the ledger.

**Fix:** A read whose range goes beyond the client's checkpoint first fetches a certificate that covers the range, or else the
highest of a quorum after the [read barrier](bug-stale-first-sequence.md). Gateways therefore need neither shared files nor
`min_size`.

A pinned client could demand a new block for each read, at the cost of seconds and a correct clock. Without that, it sees only its node's bytes, and those are equal in two runs that need different answers. An old
prefix is what an honest node sends while the ledger is idle. A bare hash of the member's own entry is what an honest node sends
for another member's, because the hash is salted and names no owner. The client can tell them apart only for appends that it
remembers, and it cannot know those of another machine. [The rest](bug-pinned-node-hides-own-entry.md) is fixed.

**Cost:** A read to the end takes two more round trips, and is unavailable without a quorum. Reads of existing entries, followers
and `--node` are unchanged.

**Test:** `a_lagging_node_does_not_end_a_read`.

**See also:** [A second gateway omitted the member's acknowledged append](bug-second-gateway-omitted-an-append.md).
