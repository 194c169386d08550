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

## Two wrong answers of the first rule

The first rule shipped without a model. Its change named a digest of the certifiers, and nodes accepted either of two first epochs, because a plan that completes a pending change gives an epoch two
proofs, and nodes that know different ones must agree on the next change. Its argument, that a quorum of operators "can already end that epoch as it likes", was wrong for a verifier that knows the end.

1. Retired operator keys forged a recovery of a skipped epoch. A verifier with later epochs inserted it, and then accepted its certificate.
2. A proposer stated the lower first epoch after a recovery, and verifiers skipped the unproved tail.

| Option | Result |
|---|---|
| A Merkle root of all earlier epochs in each change | A receipt of epoch 100 cannot prove its inclusion in the root of epoch 4,000, so an offline verifier with the later epoch gains nothing |
| Keep only epochs that the next known one names by a digest | The strongest rule. A client would forget its newest epoch at each skip, which every caller of `get_committee` would have to expect |
| Only refuse a recovery below a known epoch | A forged one that arrives first stays, and true proofs follow it (`OmitFirstGenesisDigest`, `OmitLastGenesisDigest`, `SkipAfterCompletion`) |
| **A span is a function of the records, and a change names its first and last genesis block** | Chosen. It adds 32 bytes, and deletes the certifier digest and the second value |

A completed change has an ordinary record, so the records cannot show it. With an unproved tail it is visible only because the recovery that follows skips nothing (`SkipBeforeRecovery`), and because
operators sign nothing else (`SignAfterUnprovedCompletion`). Nodes cannot enforce that, since some may know an ordinary proof.

`crates/model/src/epoch_spans.rs` covers all histories of four changes. For those of three, its test builds the real proofs and compares every verdict with `EpochChain::extend`.

A reviewer who did not write the rule found it sound, and found the first of three limits. Retired operators can sign a true recovery again without its mark, and a verifier that gets that proof first
keeps it, as in format version 1. A change cannot name the header, because a completed change may also have an ordinary proof. Retired operator and enclave keys together can forge the members of a skipped epoch, and the enclave keys alone could already forge its receipts. A client from which a node has withheld
a completion without an unproved tail cannot add it later, so its audit fails until it deletes its epoch file.

## Details that went wrong first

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
A second run of the same build passed 3,000 rotations, with a receipt of 7,989 B, and was then stopped. A third, of a later build, passed all 4,000 with a receipt of 7,711 B. Its slowest `submit` took 8.1 s at a load average of 200, and the
others at most 4.6 s, always under such load. Starvation is therefore likely, and not proved. The script now prints the nodes' logs after a failure.

`generate_ledger --epoch-count=4001` gives each of 400 members a second key, and rotates it. Its receipt has 8,897 B, and the independent verifier accepts it. The
table has the CPU time of a command in ms, on a new ledger and on that one. Each figure is the median of 15 alternating runs of an optimized build.

| Command | First series | Second | Third |
|---|---|---|---|
| `verify` | 22.5, 22.8 | 19.7, 20.5 | 19.4, 20.8 |
| `append` | 20.6, 26.7 | 21.6, 29.9 | 24.1, 28.6 |

So `append` takes 1.19 to 1.38 times as long, above the aim of 1.2. The difference does not grow with the rotations: the command loads a second member list, here with 800 keys.
A profile showed 30% in checks of keys. Half of each check recomputed the key's encoding, which is now a comparison, and the newest proof was verified up to three times, which is now once.
Those two changes were not timed singly. What remains is one square root per key, which only a key that is decompressed at its first use would save.

An audit of that ledger took 40 s. The guess was that it fetches and verifies every epoch. A profile showed C7 instead, which compared the keys of all earlier epochs for each change.

| Change, alone | Before | After |
|---|---|---|
| TOML and JSON defer the square root. CPU time of `status` with 4,000 epochs, over a new ledger's | 23.1 / 17.2 ms = 1.34 | 17.7 / 15.1 ms = 1.17 |
| The same for `append` | 32.4 / 26.4 ms = 1.23 | 26.2 / 23.1 ms = 1.13 |
| Each epoch keeps the keys that it retires. The audit, in one run, which includes the first change | 37 s | 9 s |

Those are medians of 25 alternating runs on a busy machine. The binary encoding still checks each key at once, so nodes accept the same batches as before. Small order needs no arithmetic, because it has
only five values of y. One index of all keys would make C7 constant, but a chain is cloned with every state, and the scan of the retired keys is 3% of that audit.
