# The independent check

## Problem

`nuvale check` decodes, verifies and replays with the ledger's own crates, so a mistake in them would pass
unnoticed. The fault tests also ran on one machine, where no power loss or partition is real.

## Design

`conformance/` was written by a model that wrote none of the ledger.

| Part | Source | Result |
|---|---|---|
| Verifier | `docs/formats.md` alone | It verified live receipts on both commit paths, evidence, an epoch proof and the recovery vector, and rejects each with any one value altered |
| History reader | The comments and declarations of `history.rs` and `payload.rs` | No document had the format. `docs/benchmarking.md` now does |

The document failed once: it said that `cluster.toml` may omit empty lists, and the JSON of an epoch proof
omits them too. It also left the height and size of a recovery block to be inferred.

A history has no salts or proofs, so the checker recomputes every leaf hash and the tree from `nuvale read`,
and holds each certificate against its own root at that size. Payloads identify themselves, so numpy compares
them with the history per stream. Samplers add whole receipts, and reads that are pinned to random nodes.
On 8 cores, 7.4 and 7.8 million entries took 71 s and 76 s, with every leaf hash fetched from all 7 nodes.
21 falsified copies of a real run each produce the expected finding.

## Runs on separate machines

Commit `8c0449b`. 7 nodes and 4 clients, each a virtual machine of 8 cores, with round trips of 3 ms through
tunnels that use those cores. The load was `peak.toml` at 150,000/s with 1% duplicate submissions, and 8
samplers. Before any fault its p99 was 61 to 67 ms in run 1. Each schedule was new, and each fault waited up to
16 s for the previous one's nodes to be active.

| Run | Faults under load | Acknowledged | Refused or rejected | Unknown | Checker | `nuvale check` | Audit of 7 disks |
|---|---|---|---|---|---|---|---|
| 1 | Paused leader with power loss of a follower; power loss with a node cut off; power loss of all 7 | 7,366,118 | 1,016,378 | 28,601 | Passed | Passed | Equal sizes |
| 2 | Leaders that forge, equivocate, withhold, delay and hide votes, with a second node that withholds, hides votes, equivocates or is cut off; power loss of an equivocating leader | Not counted | | | **Not run** | **Not run** | Equal sizes |
| 3 | Leader rolled back with a follower wiped; a machine destroyed; the leader's data rolled back | 7,820,476 | 587,960 | 0 | Passed | Stopped after 90 s | Equal sizes |

In run 1, none of the 407,701 entries sent while all nodes were off was acknowledged during that outage, and 9,611
of the unknown entries committed, once each. In run 3 no evidence named either rolled-back node. In run 2
the nodes' logs show evidence against five nodes, each of which had been made to misbehave.

Not covered: the 3/4 partition of run 1 and the return of the replaced machine of run 3 came after the load
had ended, because earlier recoveries delayed them.

## Findings

No wrong answer. Two findings concern time.

**A node that is behind barely gains on the peak load.**

| Node | Absent for | Active after |
|---|---|---|
| Run 1, power loss | 5 s | 14 s |
| Run 1, paused leader | 4.5 s | Not before the load ended, 49 s and two more faults later |
| Run 3, rolled back | About 3.5 s of entries | 39 s |
| Run 3, wiped | 3 s of entries, with the ramp | 2.6 s |
| Run 3, replaced, without load | 7.8 million entries | 21 s |

A node counts as a fault for that long. The two worst cases were the same machine, which may have been slower.
The probable cause, not confirmed by an experiment: at most 6 pages of about 0.75 MiB are in flight. At a
response time of 50 ms that is 94 MB/s, and the ledger grows by 86 MB/s.

**Five voters did not carry the peak on these machines.** With one node down and one catching up, nodes
refused appends for many seconds: 12% of run 1, which includes the total outage, and 7% of run 3.

## Mistakes in the harness

- A new ledger reused the keys of the previous one, whose nodes were still stopping. The new nodes saw their own
  signatures, declared lost state and never voted. That is rule R2 at work. Stop all nodes first.
- Run 2's histories did not reach the checking machine, because a file server of that failed attempt still
  held the port. The next run's setup then erased them.
- Faults with a slow recovery belong at the end of a schedule.

## Repeat on the last commits

One new schedule at 150,000/s: an equivocating leader with a node that hides votes, a 3/4 partition, a forging leader with
an equivocating node, a censoring leader, power loss of all 7, and power loss of one. It ran before and after the
last change to consensus.

| View timer | Acknowledged of 8.25 million | Leader changes | Checker | `nuvale check` | Audit of 7 disks |
|---|---|---|---|---|---|
| Reset by any commit | 3.56 million | 28 | Passed | Passed | Passed, one node still behind |
| Raised until a view lasts 3 s | 6.08 million | 13 | Passed | Passed | Passed, one root |

The first run was safe and never recovered from the partition. Each new leader committed a little of the backlog, which
reset the timer to 100 ms, and was then replaced because its heartbeats queued behind batches. The second run still
refused appends until the load ended, with two nodes catching up. Heartbeats and votes share a connection with batches,
and giving them their own is the next thing to try.

## Outages under 4,000 connections

Seven separate machines of 4 cores carry about 150,000/s of `uniform.toml`, so these runs offer 75,000/s. Each has a 3/4 partition
of 3 s, a power loss of all nodes for 3 to 4 s, and two nodes down for 30 s. After each run every node was current, and `nuvale check`
passed. The last two had clients of 8 cores and a healthy p99 of about 220 and 250 ms.

| Build | Partition | Power loss | Two nodes down |
|---|---|---|---|
| `8d7f24e` | Saturated before the first fault: 1.4 million appends failed in all | | |
| `86013a7` with a wider credit | No failure. p99 back 5.4 s after the heal | **955 failed.** p99 back 7.5 s after a quorum served | No failure, p99 at most 373 ms. Current after 26 s |
| `1a02804`, with three busy hosts | No failure. 6.3 s | **2,508 failed.** 13 s | No failure, p99 at most 420 ms. Still 400,000 entries behind when the load ended 25 s later |

The goal is no failure, and a p99 within 1.5 times the healthy one after the outage's length plus 2 s. Both outages miss it. In the
last run the first commit came about 1.3 s after the heal. After the power loss, the cluster committed only 42,000 to 138,000
entries a second for 7 s, against 160,000 after the partition, so the backlog hardly shrank while the clients reconnected.
