# Operations that read the whole history

## Problem

At 7.1 TB a month, after one year `recovery export` would take a day while appends are stopped, a removal 4 days, and a replaced node's history 9 days.
A node's restart also ended its verification.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What does an export read? | Everything; nothing; the end and the known damage | The newest 64 MiB, missing segments, those with recorded damage, and each one after a damaged one. A report can then claim a damaged block, which makes a loss too small and never too large. `declare-loss` corrects that while appends run |
| What does a removal read? | Everything; only the samples | The samples. The rule of [wipe.md](wipe.md) concerns erasure, and a removed node can return with its copy. A test takes that path. The cost: whoever destroys a removed disk by hand has had no full read |
| What ties a saved verification to its copy? | A copy ID; a time; each file's inode and change time | The last. A restore copies an ID too, and clocks step back. The model's mutation `ResumeWithOtherFiles` loses an entry without this rule |
| Does a repeated command resume too? | Save its nonce while its pauses are no longer than its running time (debbc6ad); also compare the files after a pause; begin again | Begin again. With a saved nonce, a test erased the only intact copy: the other nodes had kept running and answered from memory, although their segments were overwritten during the pause. Comparing inodes and change times after a pause would still count a sector or an archived object that was damaged in it. The cost: an interrupted command repeats up to 37 days of reading |
| How fast does a verification read? | 256 MiB/s; a latency target; yield to the log | Four threads, each of which waits for a write that has outlasted its previous read. That needs no baseline |
| How fast is history fetched? | 100 MB/s; the rule of [catch-up](catch-up.md) | That rule, with the node's own commit latency |

## The last copy on a removed node

A removal reads samples, so the node that leaves may have the only intact copy of a block. The manual's replacement ended with the removal, and its wipe then needed an operator's key on that machine.

| Option | Result |
|---|---|
| Read everything before a removal | The 37 days that this entry removed |
| Let nodes with damage connect to removed nodes | A connection also gives the ledger to the removed node, which may be compromised |
| **Demote, wipe, and only then remove** | Chosen as the procedure. Nobody waits for the wipe, a standby node is a source for repairs, and its host key suffices |

`--replace` remains for a node that must leave at once. `--readd` returns it from the epochs alone, and a refused wipe and a declared loss name that option. A compromised node gives its ID to a clean machine in one change,
so that its disk stays usable as a backup, also with an archive. The earlier runbook demoted it, which with seven voters lowered `max_faulty`, and no step raised it again.

## Results

`benchmarks/ledger_age.py`, with seven nodes at 3,000 appends/s on one busy 32-core machine. Each cell is one run, or lists several. The archives were directories in a memory file system.

| Payload | 250 MB | 2,500 MB |
|---|---|---|
| Removal, from disks | 0.40 s | 0.38 s |
| Removal, from archives | 0.36, 0.30 s | 0.35, 0.34 s |
| Export, from a disk | 0.14 s | 0.23 s. In a memory file system 0.07 s |
| Export, from an archive | 0.09 s | 0.11 s |
| Verification, from a disk that read 1.2 GB/s | | At most 4.6 s. p99 28 ms, and 25 ms before it |
| Verification, from an archive | 0.25 s | 1.4 s. p99 14 ms, and 10 ms before it |
| Fetching, from a memory file system | | 382 MB/s. p99 8.1 ms, and 7.4 ms before it |
| Fetching, from archives | 170, 213 MB/s | 291, 291 MB/s. p99 11 ms, and 10 to 12 ms before it |

Without any rate limit, the earlier code fetched at most 240 MB/s, in one thread that spent half of its time hashing. The catch-up threads now hash, each certificate is verified once,
and a page is written while the next is executed. These three were measured only together. The transfer levels off at about 410 MB/s, far below the hardware, and no thread of the
fetching node was saturated in a profile. The next suspects are the window of four pages per peer, and the peers' reads of the certificates after each block.

A profile at a fixed high rate then showed the fetching thread as the limit, with 3.6 to 4.9 s of CPU time for 2.5 GB. It had looked idle because it waited for each write whenever no page was queued.
It now takes all queued pages, and executes 4 MiB while a second thread stores the previous 4 MiB. It also applied each commit to a second copy of its own state, which is gone. Together, alternating in a memory
file system on a busy machine, they gave 504, 506 and 571 MB/s against 325, 446 and 429, and 3.0 s in that thread. Its peak memory rose from 240 to 370 MiB. Four hashing threads in place of two gained nothing there.
A thread per page was rejected by reading: pages arrive out of order, so one releases many blocks and the next none.

On a quiet machine, three runs fetched the second half of 2,000 MB at 540, 605 and 553 MB/s, which is 30% to 41% of the disk's writes. p99 was 16.1, 12.4 and 16.0 ms, against 8.2, 6.8 and 7.2 before the transfer.
Both aims are missed. The earlier code was not run there, so the pipeline's effect on p99 is unknown. All seven nodes share that disk, and the adaptive rate was not recorded, so it may be the limit. The next steps are to
record it, and to try shorter writes for the history, behind which a vote's write would wait less.

## Wrong guesses

- "An export takes 1.6 times as long for ten times the history." It replays the log since the last snapshot of the index, which is 0 to 384 MiB at any age. In three alternating runs with other
  ledgers, 250 MB took 0.30 to 0.33 s and 2,500 MB took 0.21 to 0.27 s.
- "An archive's status has its length." Only its writer sets that, so an export took evicted segments as empty, and read the whole archive: 1.1 s in place of 0.1 s.
  The first test's tail was too short to reach the archive. The benchmark showed it.
- "A file that a pass has read is verified." One whose damage was only queued was saved too, and a resumed pass skipped it.
- The first fetch rates counted bytes from before the timer started, and the client's doubling polls rounded each verification up to twice its time.

## A removal reads everything again

The samples were the wrong choice: a procedure cannot make operators keep a removed disk, and `--replace` skipped it. [A removal now reads whole copies](bugs/bug-removal-left-the-last-intact-copy-outside.md).
That costs nothing in the procedure above but a second read after the wipe's, and nobody waits for either, because the demotion comes first.
