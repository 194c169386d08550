# One synchronous write per vote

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
