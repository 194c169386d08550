# The model check

## Problem

The claim is that no two certificates commit conflicting blocks while `f` enclaves are broken and
`quorum - 1` hosts are malicious: 2 and 4 of 7. The argument is an induction over views with two commit
paths, and several plausible variants of V4 are wrong. A simulator samples schedules, and rarely finds
the one split of votes and reports that matters. `crates/model` enumerates them with Stateright.

## Abstraction

The usual Stateright model has one actor per node and a network of messages. It was not built: the
interleavings of 7 nodes' votes would use the whole budget, and safety depends only on which signatures
exist. The state is therefore the tree of proposed blocks and the last vote of each intact enclave.

| Reduction | Why no execution is lost |
|---|---|
| Views run one after another | An intact enclave signs in ascending order of view (E1), and a statement depends on no higher view. Sorting any execution by view keeps it valid |
| One step proposes a block and casts all its votes | A vote depends only on certificates of ancestors, and each intact enclave's votes form a chain. Any order with parents first is equivalent, so one such order is explored |
| No network, timers or leader schedule | The view may change at any time to any leader, and any `quorum` of reports may be chosen |
| A broken enclave has no state | It votes for every block and reports any block. An additional signature disables nothing |
| Nodes are sorted by kind of host and last vote | Identity matters only where V4 replaces the leader's report, and broken enclaves are interchangeable |
| No batches, execution or pipeline window | Those checks only remove votes |

A **full** scope also has leaders with intact enclaves, restarts of any intact node at any step, views
without a view certificate, and headers with any parent and any ancestor as `prepared`. A **reduced**
scope omits them. Under the correct rules a broken leader can do all that an intact one can, a restart
only forbids proposals (E4), and a block that no valid report can name gets no honest vote.

Two properties hold in every state: committed blocks lie on one chain, and every base that could get a
view certificate in the next view extends them all. The second covers one more leader change than the
bound on blocks allows.

## The implementation's variations

| Variation | In the model |
|---|---|
| A report's headers start at the child of `prepared` | A report contains `prepared` and the blocks from there to its vote. Only the height and digest of `prepared` are certified, so V4 must not compare its checkpoint, and does not |
| View starts go to the leader alone, and a valid block moves a node to its view | A node votes in any view with a certified base, without having signed a report or view start |
| The leader may leave `prepared` behind | `prepared` is any certified ancestor that is not below the parent's |
| Some reports count without fetching their chain | V3 is absent: every report counts. It serves availability only |
| A node may skip blocks | A vote may be for any descendant of the last one. A malicious host's enclave checks `prepared` only against its last vote |

Skipping the fetch also cannot select an unavailable base. The base extends every commit, so it is not
on a chain that conflicts with one. And every quorum has a report whose vote is in the view of the
highest commit certificate or later, so no report of a lower view is a candidate.

## Results

No violation. Each row is **exhaustive** over all executions with at most that many proposed blocks,
in any tree, followed by one more leader change. Times are for 8 threads on a shared machine.

| n | f | Malicious hosts | Scope | Blocks | Views with blocks | States | Time |
|---|---|---|---|---|---|---|---|
| 4 | 1 | 2 | full | 4 | up to 4 | 1,672,790 | in CI |
| 4 | 1 | 2 | full | 5 | up to 5 | 97,842,602 | 33 s |
| 4 | 1 | 2 | reduced | 7 | up to 7 | 106,573,675 | 52 s |
| 7 | 2 | 4 | full | 3 | up to 3 | 160,287 | in CI |
| 7 | 2 | 4 | reduced | 4 | up to 4 | 283,166 | in CI |
| 7 | 2 | 4 | full | 4 | up to 4 | 11,736,320 | 8 s |
| 7 | 2 | 4 | reduced | 5 | up to 5 | 6,479,157 | 14 s |
| 7 | 2 | 4 | reduced | 6 | up to 2 | 68,382,142 | 165 s |
| 9 | 2 | 5 | reduced | 4 | up to 4 | 1,223,352 | 4 s |

The rows for 7 and 9 nodes are of the V4 that kept a block of a single report. With the count `k`, which leaves 4 nodes unchanged, 4 blocks
give 16,834,058 states at n = 7 (full) and 1,686,634 at n = 9 (reduced). Neither they nor the sampled executions have a violation.

CI also covers 3 blocks at (n, f) = (5, 1), (6, 1), (7, 1), (8, 2), (9, 2) and (10, 3). At n = 7 each
further block multiplies the states by about 23. Stateright stores 64-bit fingerprints, so a run of 10^8
states skips one with a probability of about 0.03%.

**Sampled:** 2,000,000 random steps each at n = 4, 7 and 9, in executions of up to 15 blocks and views.

    cargo test --release -p nuvale-model -- --ignored --nocapture --test-threads 1

The model has its own V4 over bit sets, for speed and for the mutations. `tests/select_base.rs` compares
it with the production `select_base` on every report set of every reachable state of the reduced scope.
They agree up to 6 blocks at n = 4, 4 blocks at n = 7 and 3 blocks at n = 9.

## The check can fail

Each change below forks seven nodes in CI. The test prints the trace. No trace needs more than 5 blocks,
which the exhaustive runs exceed.

| Change | Blocks |
|---|---|
| A fast quorum of 5 | 3 |
| Keeping the report of a leader that signed two chains | 3 |
| Ignoring `prepared` | 4 |
| Always taking the longest chain | 3 |
| Requiring one more report for a block of a single chain | 2 |
| Letting `prepared` decrease | 5 |
| Accepting a stale report | 2 |
| Accepting a certificate of another view | 3 |
| Proposing in a view that the enclave has not stored | 3 |
| Releasing a vote before the counter is on disk | 2 |
| A third broken enclave | 3 |
| A fifth malicious host | 2 |

## Old and empty disks

A lost counter breaks the first reduction, because a node no longer signs in ascending order of view. `src/rejoin` therefore
has three models of its own. The first checks that an honest node's statements never conflict, unless it resumed from an old
counter. It then acts like an intact enclave, which is what the main model assumes.

| Reduction | Why no execution is lost |
|---|---|
| No blocks: any second vote in a view whose vote was lost conflicts, and any entered view can be voted in | Both only add conflicts |
| Only one or two nodes sign and lose state | The statements of the others only raise their replies |
| A loss resets the whole counter, and may or may not be detected | A newer copy forbids more and replies higher |
| A poll is one step, and takes the lowest replies | An intact node's reply only grows |

No violation, for any number of restarts and losses:

| n | f | Byzantine | Nodes that lose state | Views | States |
|---|---|---|---|---|---|
| 4 | 1 | 0 | 2 | 4 | 38,847,710 |
| 7 | 2 | 1 | 1 | 5 | 1,191,952 |
| 7 | 2 | 0 | 2 | 3 | 30,151,246 |
| 7 | 2 | 1 | 2 | 3 | 8,692,994 |
| 7 | 2 | 2 | 1, detected | 4 | 53,263 |
| 10 | 3 | 2 | 1 | 5 | 3,124,173 |

Each of the nine `SigningMutation`s gets a node named within 3 views. The second model has one node and a chain of up to 5
commits (420,643 states), and each of its three `ServingMutation`s serves a stale ledger.

The third has one node with any role in each of 6 epochs, any restarts with old logs and counters, and no views (156,478 states). The node
never trusts its counter in an epoch whose statements it has forgotten, and once it is ready it can report in the next epoch without
a commit. Each of the five `EpochMutation`s breaks one of the two.

## Not covered

Liveness, commits across epoch changes, evidence and data availability. The
reductions are argued, not machine-checked. Apart from `select_base`, the model does not run production code.

## The writes before a vote

`attachments.rs` has one honest node with ten blocks, a ring of five, and a power loss or an enclave restart between any two steps, with or without a torn
write. It checks the two facts that the other models assume of every node. Seven weakened rules each break one. One of them, counting a block as attached
from its request on, needs an enclave restart and no power loss.

## The counter file's slots

`counter_slots.rs` has both record sizes, a power loss that tears any copies of any write, and one slot or mirror that is destroyed after a completed write. In 7 writes (2,393,441 states) a start always finds the last released counter,
or none after damage. Four weakened rules each break a property, including the earlier code that left a record in the slot of the other size.

I first required every copy to be at most one counter behind. That fails: a torn write can leave an old copy beside a new one, and the next write then goes to the other slot.
The old copy counts only if its neighbor, the other slot and the mirror are all destroyed before the write after that. This equals a restored disk, which R1 to R4 cover, so the property exempts a torn slot.

A review found three limits of this model:

- It has no secret, and ends at lost state, so it missed a bug. After a loss of both slots, a long mirror with the earlier secret and a higher write count hid the current mirror.
  A start now compares the secret first. No slot with the earlier secret can remain, because a start draws a new secret only if it finds no intact slot.
- It destroys nothing between a torn write and the next completed one. If a write tears the mirror, and both copies of the other slot are destroyed in that interval,
  a start can find the previous counter. That too equals a restored disk.
- Its first write after a start repeats the counter, while the code may advance it. With that change, a start still finds the last released counter in all executions of 5 writes.
  The property about old copies then fails, because the counter skips values that were never released.
