# Rejoining with a current, old or empty disk

## Problem

A review found three faults that a million simulator seeds had passed.

| Fault | Cause |
|---|---|
| Evidence named an honest node that had reported for view `v + 2`, was wiped, and voted in `v + 1` | The commit of its rejoin record in `v` was taken as the bound on its views. That commit excludes later votes, proposals and view starts, which need a quorum to have entered the view. A report needs only a quorum of timeouts |
| A wiped node served a ledger without acknowledged entries | It waited for its peers' highest certificate, which may have reached only the client. The node also published `serving` before its committer had applied the catch-up |
| A node that committed or replayed rejoin records, and was then a silent leader, caused stalls of seconds | Any record ended a view, and each short view doubled the timers |

The seeds passed because the simulator had no reads, and judged R2 and R4 only by evidence, which needs a second coincidence.

## Which views a node may sign in

| Option | Verdict |
|---|---|
| The view of the record's commit, raised by statements that peers hold | The first design. A report that only a faulty leader holds breaks it |
| Have a quorum store each view before anyone reports in it | One more round trip in every leader change |
| Send timeouts for the current view only | Gives a tight bound, and costs a round for each dead leader in a row |
| **Durable timeouts, and a poll of them** | One counter write before a timeout leaves. Chosen |

The timeout is in the counter, not the log. The log can have a 64 MB backlog, and would need a new record type that survives
snapshots. The counter's slot is padded with zeros, so a new last field reads as "no timeout" in a version 1 file. The cost is
that a node whose enclave hangs cannot time out. It cannot vote either, so it is a fault already.

The highest reply would let one faulty peer keep a node out forever. The bound is therefore the `quorum - 1`-th lowest reply,
and falls as more arrive. At first every node used that count. But a node with lost state needs `quorum` other nodes to start
a view in any case, so waiting for their replies is free, and protects it from `f` Byzantine nodes instead of `f - 1`.

A wiped node also forgets its own timeouts, which a peer's later bound may rely on. Restoring them fails, because one can
still be in flight. R4 counts the node as a fault until it votes above them. The model shows the need (`FaultEndsBelowTimeout`).

### Across epochs

The poll bounds the views of one epoch, and the first model had only one. A second review found what that misses. A node alone commits
the end of epoch 0, signs in epoch 1 and is wiped. The others are still in epoch 0, so it rejoins there, and its first vote clears
`has_lost_state`. In epoch 1 it then resumes from a counter that lacks its statements. No random seed had produced this.

| Option | Verdict |
|---|---|
| Keep a flag in the host until its record commits | A restart loses it |
| Let the enclave keep the flag after a vote | Changes E2 and the enclave's protocol |
| **With lost state, sign nothing until the record has committed** | Chosen. That commit shows that no later epoch had begun. The node is one of the `f` faults, so the others commit without it |

The rule only removes executions, so the model's results still hold.

### Lost state without a vote

At first only a vote cleared `has_lost_state`. A standby node never votes, so one start with `--restored` marked it forever, and
nothing showed that. Three such nodes replaced three of seven voters, and the ledger stopped for good: the first view needed five
reports, their reports needed a vote, and a vote needed a view. A voter whose epoch ends between its record and its vote has the same cycle.

| Option | Verdict |
|---|---|
| Refuse the promotion in `submit` | The node would need new keys, and the voter's case remains |
| Record no loss on a standby node | It cannot know its role. With an old disk, a promoted node looks like a standby node |
| Let the enclave report in any epoch above its counter's | A lost counter is in epoch 0, so that permits every epoch |
| Remember in the host that the record committed before the epoch | A restart during the change stops the ledger again |
| **Clear the loss in the counter, and move the counter to the current epoch** | Chosen |

The argument. Let the node's fresh record commit in epoch `e`. No later epoch had begun at its start, so every statement and timeout
that it has forgotten is of `e` or earlier, and of an earlier one if it has no vote in `e`. It clears the loss in an epoch `c` that is
later than `e`, or is `e` and gives it no vote. The empty counter of `c` is then the true one, and E1 forbids every earlier epoch, also after a
later rollback of the log. A malicious host gains nothing: any vote already cleared the loss, and the request erases no vote of the counter's epoch.

A standby node with lost state reports `rejoining`, so a node that `submit` counts as ready can report in the next epoch, whatever
restarts follow. A loss after that check is a fault of the new epoch. No rule can excuse it, because that node may have signed there.

## When a node serves

The model refutes both the highest certificate and a commit of the current view: an older block of that view satisfies the
latter. Last votes in the poll replies would work, but the commit of a fresh record needs no argument about quorums, and the
record existed. It costs one commit at each start, and standby nodes had to be allowed to sign records.

## Resuming

With two nodes down, a restarted node must trust its counter. The threat model shows that this exposure cannot be removed.
It was narrowed: the timer now runs only while nothing commits, and detection continues after the node has resumed.

After a restart of all nodes, that wait of 1 s bought nothing, so replies say whether their sender is starting. "Has not
resumed" is the wrong meaning: the fifth node would ask just after the first four had resumed, and wait. It means "has no
committed record". Simulated time from the restart to a read and an acknowledged append, at 7 nodes on a LAN:

| Restart | Time |
|---|---|
| All nodes, or 5 of them | 9 ms, 12 ms |
| One node or enclave, with 2 others down or silent | 1.01 to 1.02 s |

## Rejoin records

A set of used nonces would not survive a restart, and would not stop fresh records. A record now names its view in the first
8 bytes of its nonce, so a replay does nothing and no format changes. A token bucket per node limits fresh records. One shared
bucket would let a faulty node starve the others. In 40 simulated seconds of `abuse-rejoins`, one faulty node caused no stall
over 50 ms. Two caused four, of at most 289 ms, because each can steer the view to the other until its bucket is empty.

## What the simulator detects

Failing seeds for one temporary change each. `cargo test` runs the first 200 and 100 seeds on 2 cores. Up to 2 seeds in a cell
failed on progress and not on the rule.

| Change | 4 nodes, of 800 | of 200 | 7 nodes, of 200 | of 100 |
|---|---|---|---|---|
| Serve from the start | 489 | 114 | 133 | 66 |
| Wait for no poll reply | 645 | 159 | 183 | 91 |
| Never detect a rollback | 38 | 7 | 9 | 2 |
| Ignore the view bound | 33 | 8 | 16 | 9 |
| Take the node's own view as the bound | 13 | 1 | 2 | 0 |
| Leave timeouts out of replies | 13 | 1 | 6 | 2 |
| Forget timeouts at a restart | 4 | 0 | 1 | 0 |
| Serve after the catch-up, without the record | 23 | 5 | 11 | 5 |

Wrong guesses:

- Waiting for no reply failed only 2 of 1,600 seeds. I blamed fast replies, but losing them gave 5. The node's own votes in
  the fetched ledger usually raise its bound far enough. The checker now counts the replies.
- The first reads found stale answers in correct code. The simulated host had the node's own fault: it took the replica's
  status before it had applied the commits.
- The checker took a truthful report for a false one, in 1 of 8,000 seeds. Its vote had become durable and was lost in a crash.
- The process test of an idle cluster passes without the wait for the committer, because the record's commit usually gives the
  committer enough time. That wait has a unit test.
- Recording a timeout refreshes the host's copy of the counter. That masks a stale last vote from an ended epoch, so the
  scripted test of that case passes without its guard. A unit test of the core fails without it.

## Keeping the leader

A record could end its view with a timeout for the next `n - 1` views, so that the same node leads again. That deletes the rule about the record's signer. The commit "Keep the leader when a rejoin record ends its view" has it, and the next one removes it.
On a quiet machine at the peak, in ms:

| Fault of two followers | The next node leads | The same node leads |
|---|---|---|
| `abuse-rejoins`, p99 of the first two seconds, one run each | 240, 24 | 23, 23 |
| A restart, p99 of the second of the rejoin, two runs each | 56, 48 | 71, 83 |

The guess that a new leader makes a restart expensive was wrong: [the catch-up](catch-up.md#what-limits-a-returning-site) is. Both variants meet the target under `abuse-rejoins`.
With the variant, 157 of the simulator's 158 scripted and random tests pass. `a_restored_node_does_not_report_although_its_old_votes_are_replayed` relies on a record to make its faulty node the leader, and needs another setup.
