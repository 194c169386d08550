# Evidence at any distance

## Problem

P5 promises evidence for any two conflicting votes. The witness kept each signer's last 512 statements of each kind in
memory, for one epoch, and searched the log for a vote that contradicted the committed chain. Simulated attacks got no
evidence when 512 invalid votes lay between the two, when a slow voter's first vote was in no certificate and 1,700 blocks
old, or when the epoch ended in between. The same eviction let a faulty node replay old votes of X until X's newest were
gone, and R1 replies rely on those. A node with an empty disk was sent evidence before it knew the epoch, and dropped it.

The simulator saw none of this. Its invariant covered only two statements of equal height, from their signer, to one
process, in the current epoch. A Byzantine host also ran an honest replica, which found evidence on itself and sent it.

## Options

The first three were rejected on paper, and not built.

| Option | Why not |
|---|---|
| Verify before storing, and keep more | Verifies every vote on the consensus thread, where a certificate needs only 5 or 6 of 7. Valid padding still evicts |
| Log each signer's newest vote periodically | Covers a late vote against the committed chain. It misses two votes that are both off the chain, reports and view starts, and a first vote that only another node received. It also adds a record type to version 1 segments |
| Keep only statements that are off the committed chain | Nearly right: two committed statements never conflict, so one of each pair is off the chain. But the proof needs the other one too, and a slow voter's committed vote is in no certificate |
| **Keep and share those, and sample the committed ones** | Kept |

A fork at height `h` conflicts with every committed vote of its view from `h` up, so a higher vote can stand in for a
lower one. Keeping only the highest fails on the limit of 1,024 linking headers. The lowest and highest of each window of
1,024 heights lose no provable pair: two votes per signer and window, and only those are verified.

Three more choices followed.

- **An ordered map on disk.** Reports grow with the views and samples with the heights, so memory cannot hold them. The
  comparison needs a key's neighbors. Asynchronous loads into the replica would have needed a state machine per lookup, and
  a file per window makes 86,000 files a day at peak. The statement store is synchronous code over redb on a thread of its own. No
  existing format changed.
- **One entry point.** The witness sees each message before consensus does, so a report that consensus does not need, or a
  vote of an ended epoch, is not forgotten by some handler. This removed every call in the handlers.
- **A list with acknowledgements, not a broadcast.** A broadcast is lost to a node that is down or cut off. The cursor
  has a running hash, because a count alone cannot tell a peer's new list from the one that it had before losing its disk.
  Every node passes on what it receives, at a cost of n² pages per leader change, because a faulty relay may tell only one.

## Cost

One run of 7 release nodes on a shared, overloaded machine, 30,000 appends/s for 17 s, CPU time of one follower:

| Part | CPU |
|---|---|
| Whole node | 16.5 s |
| Statement thread | 0.14 s, 0.9% |
| The witness's own functions in the consensus thread, by `perf`, without the hashing and allocation that they call | 1.4% of that thread's 3.0 s |

The statement store wrote 6.4 MB beside the log's 291 MB, and its file had 208 KB. The old witness was not measured, and neither was
latency. Evidence now appears up to 200 ms later, or 1.2 s for a block that never commits.

## What went wrong

- **A vote can misstate its block's view.** I argued that comparing neighbors is complete. It is not if a vote names a real
  block of an earlier view under the current view: that vote is on the higher vote's chain, and it is the higher half of no
  evidence, so it hides the lower vote. I first judged this too contrived to occur. The simulator's forger produced it in 1
  of 4,000 seeds at 7 nodes. Such a vote no longer counts as a neighbor.
- **The first fix for that was cubic**: 1,024 statements, each with 1,024 such neighbors, each with a walk of 1,024 headers.
  One walk now serves all lower neighbors.
- **Classifying by age alone** would make a node that catches up store and share every vote of the cluster, and slow commits
  would do the same to all nodes. A statement waits for its commit, and longer if `f + 1` signers are far ahead.
- **An exhausted quota accuses nobody.** The first warning told the operator to replace the signer. A faulty peer can use
  up an honest signer's quota at a node that is behind, by replaying its committed votes.
- **The next report is not enough for a hidden vote**, because a truthful one can precede the false one, and trying all
  later reports costs a scan per vote. An index keeps only reports that no later one makes redundant.
- **A cursor was only renewed by a new connection.** A running node that replaced a damaged statement store got no page again, because
  each peer believed it complete. The node now notices that its list has changed between two requests, and sends a zero cursor.
- Checking an old vote first read its whole block, up to 8 MiB at a faulty peer's choice. It reads the header only.

## Does the simulator see it?

Byzantine hosts now find and forward no evidence, and the invariant tries all pairs of what honest hosts received.
`MissingEvidence` in seeds 0 to 499 at 4 nodes, after one change each:

| Change | Failing seeds |
|---|---|
| Nothing is shared | 23 |
| Statements of another epoch are ignored | 7 |
| A restart empties the statement store | 1 |

The last is weak, because a conflict usually has a second witness. `late_evidence.rs` scripts that case.
