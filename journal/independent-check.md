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

## Release 0.8.0

The earlier checker knew appends and reads by position. This release also promises inboxes, idempotency keys, statements, cutoffs and rights of keys, through
four interfaces, and most of those answers have no certificate: they rest on `f + 1` nodes. A model that wrote none of the ledger listed the promises from the brief and the manual, and checked them.

The question for separate machines was whether, with the echo commit rule, a real power loss loses an acknowledged entry, doubles a payment or changes an inbox or a cutoff. One machine keeps its page cache, so it cannot answer that.

### Workers

Workers write each request to a file before they send it, so a killed worker leaves an unknown outcome. The workers of one member derive equal entries from the
clock and the stream's head, one in ten with other bytes, and so race for keys and sequence numbers without coordination. The checker derives each answer from the final ledger.
Every response must be a prefix of that answer. A successful one must have all of a time range, or else all that any client had had acknowledged. Every refusal needs a cause that the ledger shows.

The verifier and the download of the ledger are the earlier ones. The block times come from a final export, and are only held against the clients' clocks. The drivers, the adapter of the Python SDK,
the lying client ports and the checks of the security log and of an unproved tail were written for these runs, and are not in the repository.

The checks can fail. `test_operations.py` falsifies a real record in 40 ways, which reach each of the 25 checks. With five lying client ports in place of two, a real run
doubled payments and broke 14 kinds of promise.

### Runs of 0.8.0

The release build of `a8f0ad45`. Workers use the command line, two gateways each and the Python SDK, and four in ten commands are pinned to a random node. In most runs a worker or a gateway is killed every 1.5 s, and
`bench` adds 1,000 to 3,000 appends/s, alternately with envelopes. The local runs shared one machine whose load average was 200 or more, so their times mean little. Three had their ledgers on its disk, and the others in memory.

| Run | Faults | Entries | Workers' requests | Violations |
|---|---|---|---|---|
| Separate machines | See below | 10,641,111 | 2,176 | None |
| Crashes | Kills and pauses of two leaders, of three nodes and of all, killed enclaves, old and empty disks, lost indexes, a restored backup, restarts | 164,423 | 2,247 | None |
| Partitions | 2/5, 3/4 and 1/6, delays of 200 ms | 246,439 | 949 | None |
| Faulty leaders | 14 behaviors in pairs of nodes, with 10 changes of members' keys | 302,245 | 10,219 | None |
| Lying client ports | Two nodes agree to deny and invent keys, omit and substitute entries, sign false cutoffs and counts, and refuse what commits. For 10 s two others are paused | 3,402 | 8,398 | None |
| Keys | Ten workers race for 300 keys a second, while gateways are paused and all nodes are killed | 3,661 | 2,988 | None |
| Peak | 150,000/s offered for 10 s, two equivocating nodes and a killed leader | 1,247,079 | 679 | None |
| 22 nodes | 7 killed, paused, lying or equivocating, 8 paused, 3 empty disks, all killed | 60,180 | 1,411 | None |
| Upgrade | From 0.7.0 node by node with its commands, gateways and `bench`, the activation, then a kill and an equivocation | 136,583 | 3,393 | None |
| Wipes | All at once and then each in turn, a replaced node, new node keys | 57,685 | 1,568 | **8 late receipts** |
| Recovery | Three nodes destroyed, and then four | 88,373 | 1,604 | None |
| Unproved tail | Five destroyed, and the survivors lack 213 of 424 receipts | | | None |
| Signed loss | The same blocks destroyed on every node | 10,778 | 2,175 | None |
| Archive | Missing directories, damaged objects, a lost index, an empty disk | 120,811 | 2,450 | None |

The separate machines were 7 nodes and 3 clients of 8 cores, at 150,000/s for 70 s and 2,000/s with envelopes. Two nodes lost power, with the first leader. Then came a 3/4 partition and a power loss of all nodes. A second one of all
came while two were cut off, and they restarted with two others cut off. A third followed the equivocation of two nodes. No append of `bench` failed, the slowest took 9.8 s, and none of the 370,944 sent during the two marked outages was acknowledged within them.
The audits of all seven disks gave one root.

The late receipts are those of four entries, which were acknowledged just before the concurrent wipes stopped all nodes for 12 s. Their lists were right until every node had been wiped, and then had a certificate from after the outage, 11.9 s late.
The probable cause, not confirmed: no later block has the votes of the original certificate, so a node that fetches the blocks lacks it. The proof is still true, and cutoffs do not depend on it. It is a known issue.

All runs were repeated on `e7326d40`, built without LTO, after changes to the counter file and the writers. The separate machines committed 10,645,094 entries with no failure or violation, and the slowest append took 5.5 s.
The local runs had 2.7 million entries and 47,736 requests of workers, and failed no append at the peak. Their only violations were again in the wipes: five receipts of lists and of a repeat, up to 11.6 s late, from just before that outage.
A later change to the start of one thread was not run.

### The promises

*Held* means that the runs exercised the promise and the record has no violation. Unless a row says otherwise: 7 nodes, any 2 of them faulty.

| Promise | Result |
|---|---|
| P1. An acknowledged entry has a certificate, and keeps its position and its bytes | Held |
| P2. No two clients or nodes have different entries at one position. Each read is a certified prefix | Held |
| P3. A read includes its client's acknowledged appends, and no node hides an entry from its sender | Held |
| P4. Without a quorum nothing is acknowledged. Appends resume by themselves | Held |
| P5. An equivocation becomes evidence on every node. None names an honest node, also with an old or empty disk | Held. The limits of evidence were not probed |
| The new leader keeps the committed prefix after an equivocation at the peak | Held. The entries in flight were not counted |
| With the echo round, 5 votes commit. In format version 1, one round takes 6 | Held: the independent verifier accepts every recorded certificate |
| Appends continue with any `f` faulty nodes, whichever `fault` they have | Held: each of 60 probing appends committed within 2.9 s. At the peak, the overloaded local machine failed a sixth of the appends, and none in the repeat |
| Only entries that a member sent commit, at most once, in the order of their stream. A rejected entry never commits | Held |
| A repeat under a sequence number gets the original position. A conflict or a gap is reported only if it exists | Held |
| A failed bulk request has committed its first `committed_count` entries. Killing either of two gateways duplicates nothing | Held, without a load balancer |
| The end of a stream or of the ledger, and an absence, include all that was acknowledged to anyone, also for a pinned client | Held |
| An idempotency key commits once, across processes and gateways. A repeat is marked, and other bytes are a conflict | Held, within minutes. The 7 days were not run |
| An inbox lacks no entry and has no other, also while it is followed | Held |
| A lookup has every earlier entry with that reference that the member may read | Held |
| No client returns a payload to a third member, and a request for another member's entries is refused | Held. A malicious host can still disclose what it stores |
| A statement is complete, and verifies offline | Held |
| A complete range never changes. All proofs of a cutoff agree with each other, with the block times and with the audit | Held. Most clocks were never wrong |
| Block times never change or decrease, and are at most 2 s ahead and 10 s behind | Held, also with two leaders that misdate |
| A receipt that is fetched later is within 1 s of the original's time | **False for inboxes, lookups and statements**, by up to the entry's age. The manual now says so. **False for entries from just before an outage, after wipes**, as above |
| Receipts, reads, lists, cutoffs and evidence verify offline in an independent verifier, across epochs | Held |
| A second key appends at once, and a rotation fails no append of a listed key. A read key cannot append | Held |
| A suspended, removed or replaced key appends nothing and reads nothing from the new epoch. A resumed one works | Held |
| The security log has each key's connections, reads and refusals and each epoch, and no payload | Held, on nodes that were not killed |
| A node catches up from an old disk, an empty one, a lost index or another node's backup | Held |
| Wipes in turn or all at once lose no entry | Held, without unread damage |
| Replacing a node or its keys keeps every receipt valid | Held |
| A recovery from 4 or 3 survivors keeps every acknowledged entry, key and cutoff, and retries add no duplicate | Held. No survivor lied |
| A recovery from 2 survivors needs a signed mark. Each dropped receipt then fails `verify`, and the audit and the client report the loss | Held |
| After a signed loss, no lost entry is reported as absent, no key commits again, and the audit names the range | Held |
| After a signed loss, appends and reads of other positions work | **False in two cases**, which exit 3 and are now known issues: a member's `export --from`, and an append after a lost last entry until the logs are split |
| A missing or damaged archive yields no wrong entry, and stops no append | Held, with directories |
| The data and the clients of 0.7.0 work through the upgrade. The activation loses nothing, and those clients then fail without a wrong answer | Held |
| No process panics, and the audit passes | Held |

These have only their [tests](../docs/reference/promises.md), or only measurements:

| Area | Promises that these runs did not check |
|---|---|
| Load | The rate, every latency, memory, disk space and fair shares: see [performance.md](../docs/reference/performance.md). 31 and 100 nodes, slow links, and three sites with delays |
| Storage | A full disk, failed writes, the scrubber, buckets, moving an archive, and data of releases before 0.7.0 |
| Clients | Size limits, timeouts, exit codes of wrong usage, input formats, gRPC without an SDK, the Rust SDK apart from what uses it, Python's `read`, asyncio and `fork`, HSMs, and the detection of a fork |
| Gateway | Tokens, TLS, limits, metrics, `POST /entries`, and load balancers |
| Operation | Health, alerts, `block`, the audit's findings other than a loss and a false cutoff, refused configuration changes, false survivor reports, installation and containers |
| Time | More than `f` wrong clocks, and backdating across an outage |

Since 0.3.0, these promises have become narrower. The manual states each:

| Then | Now |
|---|---|
| Every append ends within its timeout | An entry of a long input can outlast it while earlier ones commit |
| Wiping nodes in turn is safe while all are ready | Only `nuvale wipe` is |
| A removal reads the remaining copies | It reads samples |
| Earlier clients keep working | Until the activation |
| `recovery export` refuses a wiped or restored node | It warns, and the report does not count |
| A pinned client needs one node | It needs a quorum for ends and absences |

### Mistakes in these runs

- Two nodes misdated directly after two others had flooded, and nothing committed for 16 s. It looked like a liveness bug. But the flood's backlog delays its senders' votes for 4 to 9 s
  after it ends, so four nodes were faulty. Misdating alone cost at most 1 s in 16 trials. A flood now comes last.
- The first signed loss damaged blocks after the last snapshot of the index, on all seven nodes. None could replay its log, and all refused every request. That case needs a recovery, and was not run.
- The rehearsal on separate machines lost its record, because the checker's processes ran the driver again. It showed that 80,000/s is far below the disks' limit.
- A directory archive that vanished during an upload was created again, with that one segment. The node kept its local file, as the manual says.
- The earlier checker failed on any ledger whose last epoch proof omits the members.
