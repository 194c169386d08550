# A witness of the counter

## Problem

A counter that alone goes back [could get an honest node named](bugs/bug-counter-rollback-after-a-crash-names-a-node.md): the statement store lags by up to 1.2 s. A counter whose newest record
is destroyed goes back by one write, and looks like a torn write. In both cases something outside the counter file must be durable before a statement is released, and no write may be added in series to a vote.

## Options

Only the last was built. The bug's entry has four earlier ones.

| Option | Outcome |
|---|---|
| The host writes each statement to the page cache, without a sync | About free, and covers a killed process. A power loss is the likeliest reason for a restore, and defeats it |
| The enclave writes a second counter file in the data directory | An enclave of another user needs a descriptor from the host, authenticated records and a new protocol version. It grows the trusted program |
| The host stores that it is about to vote, and a counter without that vote has lost state | Every power loss under load leaves that state on most nodes, which could then start no view |
| **The host stores the request, and repeats it at the start** | Chosen. The enclave does not change |

## Argument

The witness is a lower bound of the counter: its epoch and view, its last vote, and whether it has that view's report and view start. It may also have one request for votes in that view. The host holds each
signature until a durable witness has the statement or its request. So a counter that an enclave has at its start is in one of three states:

- It is below the bound. The bound has only what a durable counter has had, so this one went back, and gets lost state. No crash causes that.
- It reaches the bound, and lacks the requested votes. It is then the counter that the request has met, because one request for votes is in flight at a time. The repeat gives the counter that the enclave would have had
  if the crash had come after its write, which the protocol already tolerates. The block and its lock were validated and logged before the first request.
- It has everything that was released.

A witness that is missing, damaged or old only detects less. The host can already make any request, so no rule of the enclave relies on it.

A counter with lost state gets no repeat, because a vote would clear the loss. Its witness may be of a dropped epoch, so its next statement replaces the bound.

**A wrong first design** repeated every kind of request. A repeated report or first vote enters its view in the new enclave process, which may then echo in a view in which its predecessor has echoed (E4).
So only votes within the stored view are repeated, and the rest is stored after the signature.

## Model check

`rejoin/witness/model_check.rs` runs the real witness and signer through every interleaving of both channels' requests, enclave writes, witness writes and releases, for eight requests in two views.
Up to two crashes drop the writes in flight, and may restore any earlier counter. None of its 64,951 states has a counter without lost state that lacks a released statement, lost state after a crash alone,
or echoes of two processes in one view. Each of six mutations violates one of those. It repeats the host's few lines that hold a response, and omits epochs, a restart of the enclave alone, and all that follows lost state.

## Cost

- Each request for votes adds one write of 4 KiB and one flush on the data directory's disk, and wakes one thread. They run beside the enclave's two writes and its flush. On a disk that serializes flushes, or
  that a large log write occupies, the vote waits for them.
- On seven separate machines at 150,000/s, [turns without that write](cluster-waits.md#after-the-shorter-group-interval) had a p50 that was 1.8% ± 0.6 and 0.6% ± 1.1 lower, or at most 0.4 ms. The p99 did not differ measurably.
- A leader change adds one write in series to a report, to a view start, and to a node's first statement in a view for which it has signed neither.
- A node whose data disk hangs signs no report. A start may wait for one write of the counter.
- The simulator's witness takes no time, so timed simulations omit these costs. They have not been measured.

## Disaster recovery

`recovery export` [compares the log with the witness](bugs/bug-export-ignored-the-witness.md) if the counter is behind it (C6).
