# Idempotency keys

**Problem.** Stateless workers behind a queue paid 19 of 400 payments twice in 20 crashes. Two gateways on one stream were 79 times slower than one.

**Decision.** All of a member's keys are on one reserved stream. In each round, `f + 1` nodes state which of the waiting keys the stream has up to one head, and the
writer signs the others on that head. The stream's hash chain makes this a compare-and-swap, so consensus and execution know nothing about keys. A writer that has
met another one waits for that one's commit after its own, so they take turns instead of signing in vain. The other options were not built.

| Option | Why not |
|---|---|
| A set of keys in the execution state | A week of keys on the commit path and in every snapshot |
| Append always, and drop repeats when reading | The ledger has the payment twice, and every consumer must apply the same rule |
| Many streams, selected by the key's hash | Fewer conflicts, but a signature and a connection for each stream's few entries |
| One node's answer | A faulty node could hide a key, and cause a second payment |

## Measurements

The row `gateways=N` of `benchmarks/measure_envelopes.py`: N callers of one member each await their receipts. One run of 4 s each, on a
[loaded machine](envelope-index.md#measurements).

| Callers | Rounds | One gateway | Two in round robin |
|---|---|---|---|
| 16 | One at a time | 998/s | 761/s |
| 256 | One at a time | 7,726/s | 7,120/s |
| 16 | Up to 3 overlap (prototype) | 1,231/s | 1,056/s |
| 256 | Up to 3 overlap (prototype) | 9,794/s | 7,416/s |

`append --records` appends 64,000 entries/s of 500 bytes, and repeats them at 96,000/s.

## Open

- An entry waits for the previous round before its own starts. The prototype signs a round on the entries that are in flight, and compares their keys locally.
  Its runs had a lower load (90 against 150), which may explain its whole gain, so it was not adopted. [A later design](keyed-overlap.md) was.
- The lowered priority of the read threads was suspected of slowing lookups. Removing it [changed nothing](envelope-load.md) for the sender.

## An entry that was not sent

The caller's timer and the stream's writer had separate deadlines, and the caller's came first. So a failed HSM gave an unknown outcome, and the entry could
still be signed afterwards. The writer now gets each caller's deadline, and a stage that both sides change under a lock decides who states the outcome.
Ending a lookup at its first entry's deadline was rejected on paper: behind a backlog, each lookup would get a millisecond.

## A known length after an unproved tail

A review asked whether a writer of version 2 keeps a stream length that a recovery has dropped. By reading, it cannot give a wrong answer. A client that has a certificate of the dropped tail reports a fork, and every receipt and every renewal
of [the epoch's lease](current-epoch.md) fetches one. That leaves a length that was looked up in the last second before the disaster. Nodes then have fewer entries, so that writer's lookups time out until its process restarts or the stream has grown again. That was not reproduced or changed.
