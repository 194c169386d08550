# A quorum's votes after one pair of writes

## Problem

One round needed 6 of 7 votes, 30 of 31 or 99 of 100. With fewer, a commit waited for another proposal and two more writes. On separate machines
the median was 34% above `enclave-only` at the peak and 68% above it at 3,000/s, and a trace had the fifth vote at 11 ms and the sixth at 23
([one-write.md](one-write.md)). Tuning had failed twice. No Byzantine rule can commit on fewer than a quorum of durable votes, so that is the aim.

## Options

| Name | Rule | New in the formats |
|---|---|---|
| `echo-lock` | Nodes echo each proposal without a write. Both rules of S4 stay. A counter write stores the highest block with a quorum of echoes, and releases a *commit vote* for it | Two statements, a kind of certificate, a lock in the counter and in the signed report, two kinds of evidence |
| `vote-lock` | The same without echoes: a quorum of votes is the lock, and the next counter write releases the commit vote | The same, less one statement |
| **`echo`** | A vote waits for a quorum of echoes, and a quorum of votes commits | A threshold, and the echoes in the counter's record and beside the report |

The plan was `echo-lock`. `echo` came from asking what its first votes are still for. They let 6 of 7 commit when the echoes are late. But a first vote's
write also occupies the counter, so a late lock then waits for that write and another. Without first votes the last vote *is* the lock, and V4, the
certificates, receipts, evidence and R2 stay as they are. An echo is the leader's own statement with a follower's signature, so the enclave's rule
for proposals (E4) and the evidence against them apply unchanged.

Commit 83aeaadc, "Add unsound timing prototypes of three commit rules", has all three behind an environment variable.

## Question for separate machines

One machine has one disk and no network delay, so it cannot show whether the echoes hide behind the log write, or what the sixth vote costs.

Three clusters of 8-core machines ran ten alternating rounds, each run with 2 s at 3,000/s and 2.5 s at 150,000/s. The sites have 3, 2 and 2 nodes, with round trips of 3, 10 and 10 ms.
The hosts were overloaded: one variant's p50 varied by a factor of 2 between rounds, and by up to 15 with two nodes down, where every node's stall delays all commits.
Each cell is the median p50 in ms, and the median and range of its ratio to the previous rule's in the same round.

| Variant | LAN, 3,000/s | LAN, peak | Two down, 3,000/s | Two down, peak | Sites, 3,000/s | Sites, peak |
|---|---|---|---|---|---|---|
| The previous rule | 25.3 | 52.7 | 164.6 | 351.5 | 36.4 | 59.6 |
| **`echo`** | 23.7; 0.98 (0.43 to 1.43) | 47.5; 1.02 (0.60 to 1.20) | 66.7; 0.49 (0.10 to 0.93) | 152.7; 0.50 (0.34 to 0.91) | 37.2; 1.05 (0.86 to 1.48) | 56.4; 0.95 (0.74 to 1.40) |
| `echo-lock` | 29.0; 1.29 (0.35 to 1.70) | 45.3; 0.97 (0.42 to 1.87) | 93.7; 0.55 (0.11 to 1.80) | 161.7; 0.42 (0.33 to 0.80) | 38.8; 1.07 (0.79 to 1.70) | 61.3; 0.97 (0.72 to 1.42) |
| `vote-lock` | 31.4; 1.20 (0.70 to 3.46) | 52.5; 0.87 (0.65 to 2.83) | 75.6; 0.40 (0.12 to 2.39) | 193.4; 0.67 (0.24 to 1.30) | 37.8; 1.14 (0.81 to 1.60) | 59.8; 1.00 (0.75 to 1.72) |
| `--max-faulty 1`, five votes without echoes | 23.3; 0.90 (0.58 to 1.62) | 54.1; 0.95 (0.55 to 1.88) | 67.9; 0.33 (0.15 to 1.13) | 109.2; 0.42 (0.10 to 0.95) | 35.6; 1.05 (0.63 to 1.56) | 61.2; 1.05 (0.78 to 1.83) |
| `enclave-only` | 22.2; 0.91 (0.46 to 1.37) | 41.1; 0.78 (0.57 to 1.46) | 35.7; 0.17 (0.03 to 0.77) | 77.7; 0.27 (0.11 to 0.72) | 28.7; 0.89 (0.64 to 1.12) | 47.9; 0.92 (0.54 to 2.84) |

With two nodes down, 7 to 10 runs per variant count. In the others, a generator was late.

**`echo` has the lowest median of the three in five of the six columns, and halves the previous rule's with two nodes down.** In a healthy cluster no
difference is above the noise, not even that to `enclave-only`. At 3,000/s on the LAN both rules with commit votes were slower than the previous rule, which fits their
extra counter writes. `echo` is also by far the smallest change, so it was built.

## What it costs

| Cost | Size |
|---|---|
| Messages | At 7 nodes, 36 echoes per block beside 42 votes |
| Signatures per node and block | One more to make, and three more to verify. One vote fewer to verify, and none in a second round |
| No rule commits without echoes | A collector of echoes needs a fallback to the leader |
| A restarted enclave echoes only in a later view | One leader change, if the quorum needs that node |
| A recovery cannot count a fork's holders | A lock decides every fork that a survivor has voted for. Any other is refused, where 6 votes sometimes excluded a branch |

Where `fast_quorum` equals `quorum`, as with 4 nodes, echoes would gain nothing, and there are none. As a side effect, two faulty nodes can no longer backdate an entry by a minute, because a stale block gets no lock.

## What went wrong on the way

- **A restarted node did not serve for over 2 s while two others were down.** It resumed in its stored view, where it may vote and not echo. Only its rejoin record waited, and that
  starts a timer after 4 s. One timeout ends no view, so the leader now hands over if its block lacks a lock while any voter has timed out.
- **A node that catches up sees no echoes,** so it would never vote, and its queue would overflow. A certificate now serves as a lock.
- **The wait for a lock entered the vote latency,** which V1 needs to be beyond the leader's control. It now counts from the later of validation and lock.
- **A slow link carried 8% more bytes than before, and missed its target.** A new view's reports, which the leader repeats, had grown by their locks. Each distinct vote's proof is now sent once. Echoing a view's first block earlier, the first guess, did not help.
- **The first hand-over rule fired on every view with round trips of 300 ms.** It now waits for 1 s and a view timeout, and only after the view's first commit.
- **A lock of 67 signatures exceeds a page of the counter file.** Longer records have slots of their own, and are read only at fixed offsets, because the host chooses a lock's bytes.
- **A resumed audit of archives started again at the genesis.** Its search for a log's last commit assumed two rounds.
- **Dropping every fork above the highest lock in a recovery looked safe,** since a complete report has its node's last lock. An earlier copy of a counter beside a current log breaks that. A lock now only drops what conflicts with it.

## Model check

The model of [model-check.md](model-check.md) got echoes, with one more reduction: a block has a quorum of echoes or none. No property fails in these scopes:

| n | f | Scope | Blocks | States |
|---|---|---|---|---|
| 7 | 2 | full | 3 | 2,968,112 |
| 7 | 2 | reduced | 4 | 6,744,350 |
| 9 | 2 | reduced | 3 | 2,785,506 |
| 6, 8, 9, 10 | 1, 2, 2, 3 | reduced | 2 | 4,427 to 32,700 |

Twelve weakened rules each fork 7 nodes. Among them are a vote without a counter write, an echo after a restart, a commit with four votes and any number of echoes, echoes under the host key,
a lock of four echoes, and a vote or a report without a lock. The model of the writes fails if the lock is logged after the vote. The exhaustive test of recovery plans also runs with locks.

[commit-waits.md](commit-waits.md) has the figures of the finished rule.

## The rule alone, on one machine

Commit fceb19af against its parent, in three alternating runs on a quiet 32-core machine without AVX-512. Each cell lists the runs' p50 / p99 in ms, and then the nodes' median cores.

| Load | Before | With the echo round |
|---|---|---|
| 150,000/s | 10.9 / 21.8, 11.4 / 19.6, 12.0 / 18.8; 14.1 | 10.9 / 16.1, 18.4 / 34.4, 11.0 / 16.3; 15.2 |
| The same with two nodes down | 16.8 / 22.8, 17.1 / 23.5, 17.3 / 24.2; 8.9 | 9.7 / 14.9, 10.7 / 17.6, 9.7 / 14.5; 11.5 |
| 3,000/s | 4.5 / 6.6, 5.4 / 8.2, 4.6 / 7.3; 7.9 | 4.4 / 8.1, 4.7 / 36.3, 4.5 / 15.6; 9.2 |

The host withheld 3.8 cores in the run with 18.4 ms. Two nodes down no longer cost any latency. At 3,000/s the echoes cost 16% more CPU time, and p99 was higher in all three pairs. That cause is not found.
