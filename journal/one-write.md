# One synchronous write per vote

This design was withdrawn: see [the bug that it caused](bugs/bug-acknowledged-blocks-outside-the-log.md).

## Problem

A vote waited for the log and then for the counter. On separate machines the two took 5 to 8 ms of each round. The log's write also
went to new blocks, so it changed file system metadata.

## Why the two writes cannot simply overlap

After a power loss, two honest nodes may then have counters that name a block which no log has, while three have not voted and two are
down. An honest node that has not voted sees the same in a run in which the block committed with six votes: the two silent nodes', those
of two malicious hosts with intact enclaves that claim to lack the block, and those of two broken enclaves. The threat model tolerates
that run, so the node must wait, and the first run never commits again. The block must therefore be durable no later than the counter.
That leaves writing the payloads before the proposal arrives, or in the counter's own write.

## Options

| Design | Writes before a vote | Bytes | Result |
|---|---|---|---|
| The log, then the counter | 2 | 1× | Kept for long blocks, and as `max_attachment_bytes = 0` |
| **The block in the counter's write, the log up to 10 ms later** | 1 | 2× | Chosen |
| Batches durable on receipt, and only the header with the counter | 1, if the batch is early enough | 2× in a bounded area, or 1× with a new log format | Not built. It writes as many bytes as the chosen design, in more requests |

Seven threads on one virtual disk, each writing at the same instant as after a proposal. The time until the sixth is done, p50 / p99 in µs:

| Block | The log, then the counter | The log alone | One overwrite in a ring |
|---|---|---|---|
| 4 KiB | 1,548 / 2,106 | 874 / 1,142 | 445 / 739 |
| 168 KiB | 1,975 / 2,557 | 1,282 / 1,638 | 770 / 1,069 |
| Requests to the device per vote | 5.0 | 2.6 | 2.1 |

## What the first drafts got wrong

- **The host controls the ring's bytes.** An attachment could have imitated a record with an old counter and a high write count. Each
  record now has a secret of its file.
- **Any request stored the counter.** A health probe between a vote's signature and its write would have stored the vote without
  its block. Signing and writing now share one lock.
- **A torn record can become whole.** A later write of the same blocks may complete it. Its write count is therefore never used again.
- **A small ledger fits into the ring.** A wiped node got all its blocks back, and a restored log no longer looked restored to
  `recovery export`. An attachment now names a height that was durable, and a log below it gets nothing.
- **A full disk stopped the ring from growing,** which would have ended the node. The file's space is now reserved at the start.
- **The audit and `check` continued only the last logged block.** They missed the attached blocks after a leader change, and those of an epoch's
  start. They now select them from the replayed state, as a restart does.
- **A start trusted the ring like the log.** The ring outlasts the wipe of a compromised host and a new key. Bytes that did not decode
  stopped every start, and a forged block was logged unverified.
- **One write after an upgrade left a slot of the first format,** which an earlier release took for the newest counter.

## A crash, and then the loss of the counter

The log alone may then lack an acknowledged block, and nothing in it shows that.

| Option | Result |
|---|---|
| Count such a survivor as faulty | Removed. The operator had to know of the crash, and a stop on a full disk has the same effect |
| Mark the log as complete at a clean stop | Not built. It refuses the logs of earlier releases |
| Clear the mark whenever the ledger is idle | Not built. The first vote after each pause would wait for two writes |
| **Mark the log as dirty before a process's first vote, until its clean stop** | Chosen. `--ignore-counter` refuses a dirty log |

## Whole clusters

p50 / p99 in ms at 150,000/s, from runs of 3 to 5 s. Each row alternated its variants, and rows are not comparable.

| Machines | The log, then the counter | Attachments |
|---|---|---|
| One, with one disk | 12.7 / 20.3 and 12.3 / 19.4 | Up to 128 KiB: 10.6 / 16.8. 512 KiB: 12.0 to 13.6 / 20.4 to 24.1. 1 MiB: 10.6 / 17.9 |
| Separate, first cluster | 33 / 62 and 41 / 62 | 128 KiB: 30 / 66. 512 KiB: 29 to 33 / 46 to 57. 1 MiB: 25 to 31 / 39 to 56 |
| Another, three series of three runs, medians | 29 / 46, 30 / 46 and 38 / 73 | 1 MiB: 33 / 69, 29 / 68 and 36 / 60 |

**The gain is far below the 16 ms that overlapping the two writes had suggested,** and p99 is often worse. That cause is not found. Shorter log writes,
no backlog reports, longer groups and no block interval were each within the runs' spread.

At 400,000/s the second copy saturates one machine's disk: 56 / 97 with attachments of 1 MiB. A log that trails by 3 MiB therefore lowers the limit to 128 KiB.
Ending that after 256 MiB gave 46 / 69, and ending it only once the log has kept up gave 35 / 57, beside 36 / 59 before any attachment.

## One append on separate machines

Times in ms from a trace, on a cluster whose hosts withheld over a core from three nodes. The machines' clocks differ, so each step is timed on one.

| Step | Ledger | Floor |
|---|---|---|
| The oldest entry of a group waits | 6.8 | 1 |
| To the node and back | 7.6 | 4.0 |
| Batch | 0.6 | 0.1 |
| To the leader, and its proposal back | 8 to 14, of which 2.9 wait for the next proposal | Not reported |
| A vote's writes | 2 to 6 on five nodes, 14 and 21 on the other two | 4.3 |
| Proposal to certificate, at the leader | 19.6 | 10.0 to a quorum |
| Index | 0.8 | |
| p50 of the whole | 39 | 26 |

**The bottleneck is the sixth vote.** The fifth reached the leader after 11 ms and the sixth after 23, so one round and two took about equally long.

| Attempt | Result | Kept |
|---|---|---|
| Blocks at a quarter of the commit latency, for fewer packets | 25 to 31 / 39 to 56, against 34 / 58. No difference on a later cluster | Yes |
| Votes to the leader alone | 38 / 128 | No |
| BBR, with two nodes down | 84 / 250, against a p50 of 53 to 64 | No |
| A batch goes to the leader first | No gain | No |
| The second round ignores the leader's busy disk | No gain across sites. One machine with two nodes down: p99 1.5 to 2 ms higher in three pairs | No |
| The second round ignores only the scaled block interval | Simulated sites with two nodes down: p50 29.4 against 31.0 | Yes |

One lead is untested. With 2 KB entries at 154 MB/s, p50 was 31 to 41 without backlog reports and 40 to 54 with them. Probes may underestimate a fast link, which would hold back fetches.
