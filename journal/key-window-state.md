# Where a node gets its key window

[Conflicts by key](conflicts-by-key.md) makes the voters check each keyed submission against a window of up to 2.8 million records. This entry has the decisions on storing and transferring that window, and on the activation.
The sizes are counted from 24 B per record. Nothing here was timed.

## Problem

A vote from a wrong window can commit a key twice, so every way to start must restore the exact one. At the peak a node writes about two snapshots a second, and a full window has 50 MB, or 68 MB after the largest blocks.

## The local snapshot

| Option | Bytes written per snapshot at 150,000 keys a second | Result |
|---|---|---|
| The window inside the snapshot | 25 to 50 MB | Up to 100 MB a second on the disk whose latency each vote waits for |
| No window, and a replay from its start | 0 | On a quiet ledger the window spans years, so a start would need the archive, or blocks of a signed loss |
| **One append-only file per generation** | 1.8 MB | Chosen. The snapshot has the counts and the digest |

The commit path only clones the window: up to 680 pointers, less than one chunk, and one position per member. The flusher hashes and writes. A file that does not give the digest makes the snapshot unusable, like a damaged base of the streams.
The start then takes an archived snapshot or replays the log. Every 1,024th snapshot writes the records again, which adds 50 kB on average, so that damage does not accumulate in a file that only a start reads.

Archived snapshots, the snapshot of a join and a survivor's report have the whole window. That is at most 1.6% of the 16 segments between archived snapshots, and far below the limits of 512 MiB and 4 GiB. A test joins with 2.78 million records.

## Who lacks a window

The plan foresaw a node that rereads its keys from the log. No such path was needed. A state comes from the genesis, a local or archived snapshot, a join, or the `resume` of a signed loss, and only the last lacks a window.
Such a node already signs nothing until it has joined (J7). It now attests no snapshot either. A `resume` never has keys, even if its node knows them, so that reports agree on its ID and a loss stays small.

**A wrong guess:** the first version dropped the window from every `resume` of version 3. Seven storage tests then failed, on ledgers without any key. A state without a keyed stream has an empty window, and now keeps it.

**What remains.** More than `f` nodes lack a window only if the current epoch has keys and a signed loss, the damaged blocks are in the last part of each of their logs, and they all lose `index/` before any has joined.
The manual already sends that case to a recovery plan, which starts an epoch with an empty window and loses no entry. By the code, such nodes of version 2 can also attest each other's state and continue, although J7 means to exclude that. This was not run.

A conservative window, which expires every read size before the `resume`, would keep that exit. It was rejected: its generations start elsewhere than the true ones, so honest voters would disagree on skip lists, and a plan would name an honest report as false.

## A recovery plan

Reports are grouped by their stream heads as before, and those with a window are also grouped by it. A report without one is incomplete, so it counts among the `t` that may be false, and disputes nothing.
More than `t` reports confirm the heads, so one of them is true and complete, and has the window. A window that no report contradicts is therefore true, and a dispute is decided like one over heads.

## The activation

| Option | Result |
|---|---|
| A fixed range | A member with a numbered stream there could not continue it |
| Execution chooses the range at the epoch's start | Clients would need the heads to learn it, since no epoch proof would state it |
| Voters refuse an activation whose range is in use | Closes the last race, but makes a batch's validity depend on the heads and on uncommitted ancestors |
| **The operators' command asks a quorum** | Chosen. `propose` takes the median of the highest free ranges, and `submit` asks again. A plan uses its own heads |

Upgraded nodes refuse a new stream in the default range, and an activation needs every voter upgraded, so that range has no race with an honest origin. A lower range has one between the check of `submit` and the commit, which the manual states.
A request must ask for the range, because the answer scans every stream.
