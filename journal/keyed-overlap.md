# Overlapping keyed rounds

**Problem.** A keyed writer ran one round at a time: a lookup, then a commit. An entry waited for up to two of each, and a busy member's rounds lost races against any second
writer. [The figures](envelope-load.md) have both effects.

**Decision.** A round may start while an earlier one is in flight. It is signed on that round's last entry. Its lookup needs only a prefix of 500 ms ago, so it does not wait
for a node that commits later than the quorum. No format changes, and consensus still knows nothing about keys.

## Why a key still commits at most once

A writer keeps the keys of its receipts of the last 500 ms. Let `L` be the sequence number of the first of those, or else its known length. When a round takes its keys, every entry from `L`
on that the stream's writer has got is among those recent keys, or in the pipeline. Any outcome but a receipt sets `must_drain`: the round is not appended, and the recent keys are dropped.

1. The round takes no key that is recent or in the pipeline.
2. `max_faulty + 1` nodes give equal matches, each for a committed prefix of at least `L` entries. One is honest, so the other keys are absent below `L`. Their heads may differ, and are not used.
3. One lookup runs at a time, so nothing joins the pipeline before the round does.
4. A submission commits only directly after the leaf that it names, and salts make leaves unique. By induction, the entries from `L` up to the round are all recent or from the pipeline.

So a key commits only after a prefix that lacks it. `keyed_model.rs` checks all 231,281 states of two writers, two keys and four submissions, with any lookup length and any
timeout. Without either half of rule 1, the bound `L`, or either effect of `must_drain`, it finds a second commit. A model that did not write the change has reviewed the code and this argument, and approved them.

## Turns

While rounds overlap, the head is never free, so a second gateway would starve. After two conflicts, and once an entry has waited for 100 ms (1 s if its recent entries were mostly repeats), a writer sends a random ID to all
voting nodes. They repeat it in that member's lookups for 2 s. A writer that sees a new ID lets its rounds drain, and waits up to 200 ms for another writer's commit. While it sees any ID,
it runs single rounds, and the earlier alternation applies. Its `max_faulty + 1` nodes include an honest one, so no faulty nodes can hide a request. One can invent requests, which
delays each round by 200 ms. It could already delay each answer by 250 ms.
A false claim of a long stream costs each round further lookups, and no more.
