# Small proofs after many rotations

## Problem

Each configuration change added its whole configuration to every later self-contained receipt, and to the file that each command verifies: 39 kB with 400 members, and 3.9 MB after
100 rotations. Ten years bring 4,000.

## Options

| Option | Receipt after 4,000 rotations | Result |
|---|---|---|
| As before | 156 MB, extrapolated | |
| Only a digest of the member list | 23 MB, extrapolated from 5.7 kB per proof | Needed, and not enough. It gains a factor of 7 |
| Accept a certificate of any later epoch under the last known node keys | 2 kB | **Unsound**, and the first guess. If four voters grow to seven, honest votes of the first four commit nothing, and look like a certificate to a verifier that knows only them |
| Bind the committee in each header | 2 kB | Sound. It changes the header, the enclave and the log for a matter that consensus does not have |
| Change members within an epoch | 2 kB | Every signature check in the pipeline would depend on a position |
| Load a complete chain lazily | As with the digest | Helps only a command's start |
| **The operators' change states since when the certifiers are unchanged** | 7.5 kB | Chosen. A quorum of operators can already end an epoch as it likes, so it adds no trust |

Skipping alone would leave one whole member list in each receipt, which is 39 to 90 kB. The digest is a Merkle root, so a receipt also proves its member's name with 9 hashes.

## Details that went wrong first

- A recovery should end the span, so that no verifier skips a signed loss. But a plan that completes a pending change gives an epoch two proofs, and nodes that know different ones
  would disagree on the next change. Nodes therefore accept either of two first epochs, both derived from the records alone, and the proposer picks the later one after a recovery.
- A recovery block's batch digest covers the whole record, so its proof cannot omit members.
- A list that omits members has no binary encoding that decodes. Otherwise a peer could give a joining node a valid epoch without members.
  The epoch file therefore keeps whole configurations, one per change of nodes, operators or limits.
- A client that skips epochs cannot check every reuse of a key (C7). It reports only what its epochs prove, and the nodes refuse the rest. `propose` fetches all epochs when it adds a member, and so does an audit.

## Figures

`benchmarks/key_rotations.py` rotates keys on a live ledger. All runs shared an overloaded 32-core machine.

| Rotations | 0 | 1 | 100 | 1,000 | 2,000 |
|---|---|---|---|---|---|
| Self-contained receipt, bytes | 1,787 | 7,569 | 7,510 | 7,787 | 7,922 |
| Epoch file, bytes | 0 | 39,119 | 40,703 | 46,290 | 46,291 |

That run ended between 2,000 and 3,000 rotations, when one `submit` got no commit within 60 s. The machine's load average was above 400 then, and the nodes' logs were not kept, so the cause is unknown.
A second run of the same build passed 3,000 rotations, with a receipt of 7,989 B, and was then stopped.

`generate_ledger --epoch-count=4001` gives each of 400 members a second key, and rotates it. Its receipt has 8,897 B, and the independent verifier accepts it. The
table has the CPU time of a command in ms, on a new ledger and on that one. Each figure is the median of 15 alternating runs of an optimized build.

| Command | First series | Second | Third |
|---|---|---|---|
| `verify` | 22.5, 22.8 | 19.7, 20.5 | 19.4, 20.8 |
| `append` | 20.6, 26.7 | 21.6, 29.9 | 24.1, 28.6 |

So `append` takes 1.19 to 1.38 times as long, above the aim of 1.2. The difference does not grow with the rotations: the command loads a second member list, here with 800 keys.
A profile showed 30% in checks of keys. Half of each check recomputed the key's encoding, which is now a comparison, and the newest proof was verified up to three times, which is now once.
Those two changes were not timed singly. What remains is one square root per key, which only a key that is decompressed at its first use would save.

An audit of that ledger took 40 s, because it fetches and verifies every epoch.
