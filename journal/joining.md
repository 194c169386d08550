# Joining from a snapshot

## Problem

A new or wiped node executed the whole ledger before it voted. On one machine that takes 0.9 s for 380,000 entries and
5.9 s for 3.5 million, so about two days for the 100 billion entries of 50 TB, if the network keeps up. For that long a node
that evidence names keeps its vote, or a cluster runs with one fault used up.

Executing the next block needs the epoch proofs, the Merkle frontier and the stream heads. A certificate covers the first
two. Nothing covers the heads, and adding their digest to the header would change every signed format.

## Who vouches for the heads

| Option | Result |
|---|---|
| `f + 1` attesters | Enough under the fault bound. But `f + 1` malicious hosts could then corrupt a node without breaking an enclave |
| `quorum` other voters | A wiped voter of seven has six peers, so two silent ones would block it |
| `quorum` voters, of which a voter is one itself | Chosen. A standby needs 5 of 7 and a wiped voter 4 of 6, so two faulty nodes block neither |

Attestations are not signed. Only the joining node uses them, and TLS authenticates the sender. After a disaster the survivors
are fewer than a quorum, so the operators sign the snapshot's digest. That is a second signature in the plan file, because the
recovery header is a released format that clients verify.

## When snapshots are taken

The first idea was a snapshot on disk at every fixed height. It costs every node a copy and a hash of all heads forever, for an
event that happens a few times a year. An upgraded or idle ledger would have none, and the node would still have to catch up
from the last one. Nodes now capture only while someone asks: the tip at once, on which an idle cluster agrees, and the next
eight multiples of 256, on which a busy one does. The steady cost is one more copy of the heads, updated after each commit
is acknowledged.

Nodes group blocks into different commits, so most heights have no certificate on a given node. A snapshot therefore has none.
Replay had assumed that only the empty ledger lacks one.

## Where the history goes

| Option | Why not |
|---|---|
| One log with a gap, and one index with sparse pages | Recovery, the scanner, the scrubber, the page rebuild and the archiver would each have to tell a gap from damage. The page at the boundary has rows of both sides, and would be the only page that is ever rewritten. Row counts and stream chains would need attestation too |
| Two ordinary stores, with a dispatch in each read | Chosen. The history is written like any log, so crash recovery, repair and archiving needed no change. Tables gained one number, their first row |

Adopting a snapshot is then one rename that deletes nothing, and a restored backup stays useful as the start of the history.
The price is a second set of caches and threads, and two prefixes in the archive.

Replacing the state of a running replica, ingress and committer would have touched every thread. The node instead stops and
executes itself again, so a join has no state that a crash does not also produce.

## Wrong guesses

- **Catch-up can simply run beside the search for a snapshot.** It makes a join a race, and fetches blocks that nobody needs yet.
  The replica now requests nothing until `f + 1` peers say that they have no snapshot, or for 10 s. The timeout stays, so that
  a cluster without enough attesters still recovers as before.
- **A refusal is always harmless.** `get_next_sequence` needs answers from a quorum, and a joined node cannot show the last entry
  of an idle stream. With two nodes down, or three new ones after a disaster, it would have failed for days. The client now asks
  such a node whether any entry follows the one that another node has proved.
- **Any attested snapshot is recent.** In a measurement, the second node to join adopted one that was 20 s and 200,000 entries
  old, left from the first join. A faulty peer's requests could have kept it for months, and a node joins only once. Attesters
  now withdraw their snapshots after a pause of 2 s.
- **A complete history reaches the archive by itself.** The archiver takes only sealed segments, and the history's last one never
  fills. It is now sealed at completion, or an audit from the archive would end there.

## Results

Three runs of `joining_takes_equally_long_at_ledger_sizes_a_factor_of_10_apart`, with 7 nodes on a shared 32-core machine, at
10,000 appends/s. In the third, the new node joined at 100,000 appends/s. In the second, the small ledger's load ended while
the wiped node joined. The first two preceded the withdrawal of old snapshots.

| Seconds from the start | 0.3 million entries | 3 million entries |
|---|---|---|
| A new node votes | 1.6, 1.9, 2.0 | 1.6, 1.8, 1.9 |
| A wiped node votes | 1.5, 1.5, 1.6 | 1.5, 2.1, 1.4 |
| A wiped node votes, without a snapshot | 0.9, 1.1, 0.9 | 5.9, 5.0, 4.2 |
| The new node's history is complete | 3.3, 8.6, 3.9 | 18.5, 23.7, 20.6 |

Every snapshot had 155 to 174 KB. Plain catch-up is faster up to about 700,000 entries on loopback, and slower on a network, so
`min_lag_entries` is 250,000. The second run's history took one page timeout longer, probably for a request to the node that had
just been removed. The fetcher now leaves a disconnected peer at once.

The simulator ran 12,000 seeds at 4 nodes and 5,000 at 7 with `--joins`, and none failed. They had 15,487 joins from attested
snapshots and 4,419 from a plan's.

## Not done

- History comes from one peer at a time, one page of 4 MiB after another. That reached the default limit of 100 MB/s on one
  machine. Across sites each page costs a round trip, and requesting the next one early would hide that.
- A wiped node fetches from peers what its own archive already holds, because the manifest's secret was on the lost disk.
- A challenge samples 32 entries, so it finds a lost disk or bucket and not a lost segment. The scrubber finds those.
