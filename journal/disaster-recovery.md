# Disaster recovery

[unproved-tail.md](unproved-tail.md) has replaced the switches that this record describes, and its check of block times is gone.

## Problem

Seven nodes in three sites need five to commit. If the 3-node site is destroyed with its disks, the four
survivors can commit nothing, not even the configuration record that would replace the lost nodes. Falling
back to a majority would give up P4, because a partition looks the same from inside. So people must decide,
and the software must then keep every acknowledged entry.

The hard part is the end of the log. A lost node may have gathered a certificate and acknowledged its
entries while no survivor saw that certificate, or logged it: under load, certificates reach the log only
inside later blocks. With all seven nodes killed at 150,000 entries/s, 9,578 entries lay beyond the
survivors' last certificate.

The rules are C5 to C7 of `docs/protocol.md`, and the assumptions are in `docs/threat-model.md`. Of `s` survivors,
at most `t = s - (n - quorum + 1)` are faulty. With 4 survivors of 7, `t` is 1, **not** `f`.

## Argument

Call a log *missing* if its node is lost or faulty. At most `n - s + t = quorum - 1` are missing.

**Every committed block B is in a log.** Its certificate has at least `quorum` votes on a header H that is B
or a descendant. One voter's log is not missing, and by S3 it holds H and all of H's ancestors. A report
cannot add an invalid block, because C6 verifies proposals, justifications, member signatures and execution.

**The state at `tip` is true.** A report *reaches* `tip` if the reported blocks lead there from its state, through any epoch
ends. An honest report that does has the true stream heads at `tip`, and an honest survivor that voted for `tip` does. C6 requires
that all reports that reach `tip` agree, and that more than `t` survivors reach it or have a vote in its certificate. One of those
is honest, so the agreed heads are true. A certificate of the newest epoch always has such votes, by the same count as above.

**No honest survivor is named.** A certified block executes on every true state. An honest node logs only blocks
that are valid on the true state, leaves an epoch when it commits its last leaf, and proposes one chain per view.
Each report that is named is therefore one of the `t`, and without it `s` and `t` are both one lower.

**The result extends B.** If B is at or below `tip`, it does, since commits lie on one chain. Otherwise H is
among `blocks`, so its view is at most `w`.

- H is of a lower view. A valid block of view `w` has that view's certificate, and by V4 and V5 the view's
  base extends every commit of lower views. `prepared` is the base or above it.
- H is of view `w` and has `quorum` votes, so B is at or below H's `prepared`. The quorum certificates of
  a view lie on one chain, and C6 takes the highest.
- H is of view `w` and has `fast_quorum` votes. It is then on one chain with `prepared`. If it is above, it
  is a candidate, and at least `fast_quorum - (quorum - 1)` logs hold it, so it is never dropped. A
  holder of a block counts for its ancestors, so the remaining candidates include their own ancestors, and any fork
  shows as two blocks of one height. Without one, their highest extends it.

**Keeping more is harmless.** An uncommitted block holds only submissions that members signed. Their outcome
was *unknown* to the client, which resends them unchanged and gets their positions.

**A refusal can be inevitable.** If the leader signed two blocks and two survivors hold each, then either
has two honest votes, three lost ones and that of a lying survivor. Two executions with different receipts
leave the same four logs. There is no override, because it would guess. A receipt decides it.
[Deciding other cases by last votes](bugs/bug-plan-refused-equivocations-that-votes-decide.md) failed.

**A pending change.** If the rebuilt chain has a configuration record, clients may already hold the proof
of the next epoch. The recovery block then adds no leaf (C2) and yields the same genesis block as that
proof. A second recovery ends the new epoch. If that epoch lists too few of the survivors, that needs
[the operators' confirmation](bugs/bug-pending-change-removes-the-survivors.md).

## False reports

The first version assumed that a faulty survivor can only *omit* the end of its log, and its check gave Byzantine
hosts true reports. That was the wrong guess. A review found two reports that dropped an acknowledged entry, and
going through each field found three more faults.

| Field | What a faulty survivor could do | Now |
|---|---|---|
| Uncommitted blocks | List a block without its parent. The child then had more holders than the parent, and the fork showed at no single height | A holder counts for the ancestors |
| Recent headers | Report the highest tip without them. Every other report was validated on that one's headers, so an honest one was named and left out | Headers come from all reports, by digest |
| Stream heads | Get an honest block refused, or a duplicate entry into a plan that no node could execute | Compared across all reports that reach `tip` |
| Epoch proofs | Keep the certificate that ends the epoch and omit its proof. The plan then started a second epoch with that number | The record shows in an honest report's blocks, and the report is named |
| Epoch proofs | Supply the only proof of the newest epoch, and stay down. The others waited for its certificate | Nodes use the certificates in `cluster.epochs.json` |
| Signatures in a block | Have them ignored if another report had the block | Each distinct copy is verified. A plan carries only copies that verify |
| Node ID | Claim an honest node's ID, which gave "two reports" | The signer is checked first, and the error names the file |
| Certificate, frontier | Nothing: they are verified. An older certificate makes the log incomplete | Unchanged |

Options for the stream heads:

| Option | Verdict |
|---|---|
| Validate each report on its own state | Names no honest survivor, but a block that is valid only on false heads reaches the plan, and operators sign once |
| An inclusion proof for each head | Would decide every dispute, since the higher proved head wins. It costs an entry and about 1 KB for each of up to 409,600 streams, and old reports have none |
| Commit to the heads in the header | Changes the version 1 header |
| Execute every report up to `tip` and compare | **Chosen.** With the last 192 committed blocks in each report, a survivor that lags by less is a witness too. One against one remains a refusal |

The first comparison covered only the reports of the newest epoch. I had argued that an honest survivor has entered an epoch
without a commit, because its first block needs a view certificate. But an epoch needs no block to exist: one faulty node can hold the
only certificate that ends the previous one. Its report was then compared with nothing, and the operators signed its heads. The
exhaustive test had one epoch, and neither it nor the simulator looked at the planned heads.

| Option | Verdict |
|---|---|
| Refuse if fewer than `t + 1` reports are in the newest epoch | Refuses honest reports after every disaster during a change |
| Execute the reports of earlier epochs too | Fixes the reported case. If the change replaced voters or keys, or was itself a recovery, no honest report need reach the epoch |
| That, and require `t + 1` reports that reach `tip` | Sound. A faulty voter that omits its state then forces a refusal, although its vote shows that it is the faulty one |
| That, and count the survivors that voted for `tip` as well | **Chosen.** The code checks the count that the argument needs, and no longer derives it from quorum sizes |

An equivocating leader among the survivors is named instead of ignored. Ignoring it would give the same chain, but
the operators must retire its keys, which leaving it out forces.

## Survivors that have lost state

Three wiped nodes caught up and gave reports, the plan kept their keys, and the new epoch committed nothing: with lost state they
vote only after a commit (R3). Five logs restored from backups gave a plan without an acknowledged entry. Only the counter shows either.

| Option | Verdict |
|---|---|
| Let a node with lost state vote in a recovered epoch | Unsafe: it may have been wiped after it signed there |
| Read the counter beside the data directory, and refuse a lost one | The first fix. A deployment keeps the counter elsewhere, so it refused every intact survivor. It also left no way to recover seven intact logs after a start of all nodes with `--restored` |
| Let the node note the loss in its data directory | Misses a restore after which the node has not started |
| Ask the enclave, and compare its last vote with the log | **Chosen.** `--ignore-counter` admits a log that the operator knows to be intact. The report records that, and the plan then requires new keys |

## Carried blocks

`install` once saved only the proof, and relied on the survivor with the tip. If that one stayed down, nothing could
end the epoch, and the operators could not sign again. The plan now carries blocks, outside the signed header, so a
signed plan of the old format can gain them by a merge. Uncommitted blocks alone were not enough: on an idle cluster
the sole holder has committed its last block, so reports also have the last committed ones.

A proof from a peer goes to a file before the next output. A log record was rejected: the recovery block must follow
its parent there, and a new record kind changes the segment format.

## Check

`crates/consensus/tests/rebuild/exhaustive.rs` enumerates the survivors' logs over a tree of 10 blocks, each
tampering, and for each case all votes of the lost nodes. No case drops an acknowledged block, plans false stream heads or names an honest node.

| Nodes, faulty survivors | Planned | Planned without a named report | Ambiguous | Disputed heads |
|---|---|---|---|---|
| 4, none | 190 | | 40 | |
| 4, the leader | 6,625 | 2,375 | 1,832 | 273 |
| 7, none | 1,006 | | 60 | |
| 7, the leader | 23,355 | 14,325 | 2,106 | 4 |
| 7, a follower | 23,355 | 13,821 | 2,610 | 4 |
| 7, both, with equal reports | 23,022 | 14,100 | 2,610 | 58 |

It fails if a holder does not count for the ancestors, if the highest report's state is trusted, and if one more
holder is required. These counts are from before the test got one more log and
[its checks of refusals](bugs/bug-plan-refused-equivocations-that-votes-decide.md#check).

`stream_heads.rs` beside it enumerates the lengths of four survivors' logs across an epoch end, for four kinds of end, with true and
false heads in one report. The simulator compares the heads of every rebuilt chain with those of its own ledger.

One simulator seed in four has disasters with installed plans. Dropping `!is_epoch_terminated()` from the signing
permission once passed every seed, for two reasons: no seed installed a plan, and a peer's proof also restarted the
rejoin, which stopped signatures by itself. The restart now comes when the recovery block commits, so that one
guard decides. A survivor that keeps running, lags, and learns of the plan from a peer then exposes the change.
It fails 94 of the 3,200 seeds at 4 nodes and 50 of the 1,600 at 7 that the tests run on 32 cores, and 5 of the first 200
at 4 nodes, which they run on 2.

The simulator also knows every block that the existing votes can commit, counting each broken enclave as a
voter for everything. After random faults it plans recoveries from the durable logs of the fewest complete
survivors, alone and with a Byzantine or rolled-back one (`cargo test -p nuvale-simulator disaster`).
The first version, with true reports, gave this over 256 seeds each at 4, 7 and 9 nodes:

| Outcome | Plans |
|---|---|
| The survivors held a certificate for every committable entry | 43,245 |
| They did not, and the plan kept those entries | 26,335 |
| Refused as ambiguous | 290 |
| Dropped a committable block | 0 |

Each of these simpler rules dropped a committable block in the same runs: keeping only certified blocks;
taking the longest chain whatever its view; requiring one more holder; accepting one survivor fewer.

## Options for the format

| Option | Verdict |
|---|---|
| A second kind of epoch proof and log record, without a certificate | The first plan, not built. Commits, snapshots, reads, catch-up, repair and the audit all assume that a certificate covers the readable ledger, and each would need a second path |
| Operators sign the record, then the header over its leaf | Two rounds of signatures during an emergency |
| Operators sign the record together with the rebuilt tip | The leaf includes the signatures, so two merges of one plan would start two different epochs |
| An unsigned record in a last block, with the operators as that block's voters | **Chosen.** One round, any quorum gives the same epoch, and no stored format changes. View 0 was already invalid for every proposal and vote. The cost is that `node_id` means an operator's index in this one certificate |

`install` does not write to the log. A node reads the proof and the carried blocks at its start, and validates
them like any others. A node that lacks older blocks catches up through the usual pages.

`plan` reads small signed reports instead of data directories, which are terabytes in different sites.

## What the first runs on real processes found

- A certificate of an ended epoch was accepted up to and including the epoch's final size. After a recovery,
  a void block can have exactly that size, with an entry where the record is. The root must now match too.
- A client that knew only retired nodes retried them until its timeout. They refuse to serve, so it never
  saw a certificate of a newer epoch. It now asks a node that refuses for epoch proofs.
- Every client of a process verified each new epoch proof by itself, under a shared lock.
- A new node always starts in an epoch that has ended. It had no certificate of that epoch, so it requested
  one page at a time from one peer. Pages of an ended epoch now come with its last certificate or recovery
  proof. Copying 600,000 entries of 500 B took 2.1, 1.6 and 1.9 s before, and 1.0, 1.1 and 1.1 s after
  (alternating runs, tmpfs, a busy machine; the two builds also differ in unrelated commits).

## Reused IDs

Refusing every return of an ID would also forbid suspending a member or a node, so a party may return with the keys
that it last had. Auditors and operators may reuse an ID, because nothing in the ledger belongs to theirs. The rule
could not bind epoch proofs, since old ledgers break it. As a rule for votes alone it would have halted the ledger:
each honest leader would propose the signed record again, and nobody would vote. So the pool and the leader drop
such a batch too. It is no absolute bar: [a base once bypassed it](bugs/bug-forbidden-change-commits-through-base.md),
and operators with an old binary can sign a recovery plan. Reads are therefore filtered in any ledger.
