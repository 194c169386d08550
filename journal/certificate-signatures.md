# Ed25519 lists or BLS multisignatures in certificates

## Problem

A certificate lists one Ed25519 signature per voter, so its size and verification time grow with the
number of nodes. At 100 nodes it has 6.8 KB, and every node and client verifies it. A BLS
multisignature has constant size and one pairing check.

## What was built

A certificate of the header, a signer bitmap and one aggregate signature, with `blst` and keys that
carry a proof of possession. The leader adds the votes without verifying each, then verifies the sum.
The code is in the commit "Compare BLS certificates and key tables with Ed25519 lists", and the next
commit removes it. It is a benchmark on real headers, and never ran inside a cluster.

One core of a shared AMD EPYC machine. Lowest and highest of three runs, each the median of 101 samples.
Ed25519 uses the AVX-512 backend ([signatures.md](signatures.md)). BLS signatures are in G1 (48 bytes).

| | n | Votes | Ed25519 list | BLS |
|---|---|---|---|---|
| Signer, per vote | any | | 7 to 12 µs | 142 to 216 µs |
| Verify one vote | any | | 27 to 28 µs | 1,050 to 1,440 µs |
| Follower or client: verify | 7 | 6 | 79 to 91 µs | 1,170 to 1,470 µs |
| | 31 | 21 | 280 to 288 µs | 1,350 to 1,490 µs |
| | 31 | 30 | 412 to 421 µs | 1,370 to 1,520 µs |
| | 100 | 67 | 1,090 to 1,120 µs | 1,460 to 1,590 µs |
| | 100 | 99 | 1,170 to 1,190 µs | 1,510 to 1,650 µs |
| Leader: aggregate, besides that verification | 31 | 30 | none | 520 to 610 µs |
| | 100 | 99 | none | 1,700 to 2,030 µs |
| Encoded size | 31 | 30 | 2,233 B | 305 B |
| | 100 | 99 | 6,787 B | 314 B |

The first attempt put signatures in G2 (96 bytes). Verification was similar, but signing took 333 to
520 µs and aggregating 99 votes 2.9 to 3.5 ms. Aggregation was the surprise in both variants: each
compressed vote needs a square root. Uncompressed votes would avoid it, at twice the size.

## Evidence

An aggregate does not contain the single votes. With BLS, evidence against one node would be:

- two single votes, which exist only where some node kept them. Votes go to the leader alone at large
  `n`, and that leader may be the culprit; or
- two whole aggregates with their bitmaps, or one and a single vote. These name every node in both,
  but need a second evidence format and two pairing checks.

A node that recovers (R2) would likewise have to find its own votes in bitmaps. One invalid vote also
spoils the sum, and the leader must then search for it at over 1 ms per check: about 7 ms by bisection
for one faulty node of 100, and up to 140 ms for checking all. With lists that costs at most 3 ms.

## Decision

Ed25519 lists. They are faster for every party at 7, 31 and 100 nodes, by 1.3 times for a follower at 100 and
about 3 times for its leader. Each vote is evidence by itself, and a receipt verifies with any Ed25519
library. BLS wins only on size, by a factor of 22 at 100 nodes. It deserves another look above about 130
nodes, or if the bandwidth for sending certificates to clients becomes the limit.

## Again, with echoes and tables per key

A block now has a lock and a certificate of `quorum` signatures each. One core of a busy machine with IFMA, in µs: the range of three runs, each the median of 201 samples.
BLS votes were uncompressed this time, which makes aggregation cheap. Signing one takes 176 to 230 µs.

| n | Ed25519 list, first use of the keys | With their tables | BLS: aggregate; verify | A node's share of a core, computed | Receipt of 500 B as JSON |
|---|---|---|---|---|---|
| 7 | 341 to 423 | 18 to 24 | 7; 1,059 to 1,121 | 2% at 500 blocks/s | 2,286 B |
| 31 | 402 to 470 | 52 to 71 | 21; 1,076 to 1,134 | 3% at 260 blocks/s | 4,813 B |
| 100 | 1,083 to 1,186 | 150 to 152 | 60 to 90; 1,145 to 1,179 | 4% at 125 blocks/s | About 12,100 B, computed |

A client verifies one certificate per block in which it has entries: at most 2% of a core at 100 nodes. A single receipt in a new process costs the first column.
BLS would take 30% of the consensus thread at 100 nodes, and about 3 ms more on the path of each commit, so the lists stay. It would save bytes: the leader and the collector each send about
55 MB/s of signatures there.
