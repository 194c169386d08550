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
1,024 heights lose no provable pair: only those are verified. The store then drops each one whose neighbors are at most 1,024 heights
apart, which leaves one vote per signer and window.

Three more choices followed.

- **An ordered map on disk.** Reports grow with the views and samples with the heights, so memory cannot hold them. The
  comparison needs a key's neighbors. Asynchronous loads into the replica would have needed a state machine per lookup, and
  a file per window makes 86,000 files a day at peak. The statement store is synchronous code on a thread of its own. No
  existing format changed.
- **One entry point.** The witness sees each message before consensus does, so a report that consensus does not need, or a
  vote of an ended epoch, is not forgotten by some handler. This removed every call in the handlers.
- **A list with acknowledgements, not a broadcast.** A broadcast is lost to a node that is down or cut off. The cursor
  has a running hash, because a count alone cannot tell a peer's new list from the one that it had before losing its disk.
  Every node passes on what it receives, at a cost of n² pages per leader change, because a faulty relay may tell only one.

## Floods

The first store still lost evidence to padding, in two ways that the threat model called unavoidable. A peer's queue dropped
what exceeded 65,536 statements, so one message of 33,000 invalid votes hid the next vote. And 4 s of valid proposals for distant
views used up the signer's quota, after which neither of two votes for the current view was stored.

| Option | Result |
|---|---|
| Refuse messages with more statements than an honest one has | Not built: many small messages fill the queue as well |
| Treat an exhausted quota as evidence | Not built: an intact enclave signs reports for any rising views |
| **Pause a peer whose queue is full** | Kept. The replica handles a message only once its statements are queued, so a flood delays only its sender |
| A second quota for the current view | Not built: votes at distant heights of that view exhaust it too |
| **Reserve each view and height that the ledger has reached** | Kept. One statement per slot suffices, since a second is evidence, so nothing can exhaust the reserve |

Pausing has a hazard that dropping had not: a stalled store would pause honest peers, and a faulty peer can stall it by naming
archived blocks. So while the store does not respond, the consensus thread replaces the queued committed statements by their
samples, and a request stops reading once failed reads have taken 1 s. The limit on a peer's waiting inputs also had to move from
the connection to the link, or a paused peer would gain 2 MiB with each new connection.

Still open to a flooding peer: a peer gets the shared list in order, one page per round trip, so a full quota of padding delays a
conflict between two nodes by a minute or two. It does not hide it.

## Age

With quick repair, each redb commit rewrites the whole allocator state. At one year's length, 156 GB, that was 90 MB/s.

| Option | Result |
|---|---|
| No quick repair | Not built: a start after a crash reads the whole file |
| SQLite, which has no such state | Not built: a second database library, since existing files must stay readable |
| Small redb files without a journal | Not built: thousands of files in ten years, and an old statement is looked up in each |
| **A journal, merged into files of 16 GiB** | Kept. An existing file is the first of these, so nothing is migrated |

Each file remembers the key ranges that older files were found to lack, so a start and the ordinary lookups read the newest files
alone. A lookup of an old key reads every file back to that key's, about three per year at peak. I expected redb to open a
file read-only without its allocator state. It does so only beside a live writer, which `sealed_file.rs` therefore reports.

## Cost

One follower of 7 nodes at 3,000 appends/s, on a busy machine. Each figure is of one run of 10 s, by `strace` and `/proc`:

| | One redb commit per 200 ms | Journal, and one request per second |
|---|---|---|
| Bytes written per second | 489,000 | 3,600 |
| The same in whole pages | 530,000 | 8,600 |
| Syncs per second | 9.6 | 1.0 |

The journal alone took the writes of 4 nodes from 0.3 to 0.01 MB/s, and a transaction from two syncs to one. Letting committed
statements wait for a second gave the rest. The figures exclude the merge of each 4 MiB, about every 20 minutes. The witness's own
functions had 1.4% of the consensus thread's `perf` samples in a release build before, and 1.1% in a debug build afterward.
Evidence appears up to 200 ms after a statement that contradicts a committed block, and up to 1.2 s after any other.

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

A driver that ignores the pause, so that the replica refuses messages, fails within the seeds of `cargo test` at 4, 7, 9 and 31 nodes.
The last row is weak, because a conflict usually has a second witness. `late_evidence.rs` scripts that case.

## One vote per view replaces the samples

The samples above served the limit of 1,024 linking headers. That limit left a pair with a longer gap unnamed, and sharing samples
[grew with time](bugs/bug-stop-loses-received-votes.md#failed-attempt-sharing-committed-votes), so a committed vote died with its only recipient's store.

| Option for a distant pair | Result |
|---|---|
| Two commit certificates in place of the headers | Not built. They lie on one chain only with at most `f` broken enclaves, so a fork could name an honest node |
| Skip along `prepared`, up to 64 heights per header | Not built. An intact enclave signs any `prepared`, so it proves no ancestry |
| One JSON line with all headers | Not built. At 630 bytes per height, a day of 500 blocks/s is 27 GB, and every verifier needs a streaming parser |
| Further lines, ascending | Not built. Nothing is authenticated before the last line, so a node can feed a client without end |
| **Further lines, descending** | Kept. Each page is checked against the signed digest on arrival. 1,100 heights are 3 lines and 689 KB, printed in 0.2 s by a debug build |

Nodes keep the pair alone. A peer that receives one treats it as two statements, so the store's existing retries cover unreadable history. A pair is
checked against two headers that are read again. The stored flag `is_committed` would have saved one read, but a recovery can replace a log and keep the store.

The log search stays, because it usually finds a vote near the fork. Its proof is short, verifies with 0.7.0, and replaces the pair. The cost of deleting the
samples falls on a signer that is in no justification: its proof reaches to its last vote of the view.

A faulty node can list two distant votes of an honest one, and only the last page refutes them. The client therefore first has `f + 1` nodes confirm both ends.

| Option for the exchange | Result |
|---|---|
| A second list, or unacknowledged gossip of the current view | Not built. Ended views need acknowledgements too, so each would repeat the first list's code |
| **Replaceable entries in the one list** | Kept. The cursor's hash covers only permanent records, so an equal hash also means that a page can wait for its round |

Three things would have made it grow again. A peer that has not committed the block yet would keep the vote forever as an uncommitted one, so it neither stores nor
acknowledges it. The index on disk trails the replica, so the witness marks recent blocks first. And a vote that once waited too long for its commit is the neighbor of
every later one, so it is marked as committed while its header is still local.

With one peer per second, 31 idle nodes would still write after 30 s. Rounds therefore have two peers per request once commits pause.

Bytes per second that each `statements` thread writes, 7 nodes at 0.5% of the peak workload, on a busy machine, in alternating runs of 10 s:

| 0.7.0, release build | This design, debug build |
|---|---|
| 4,170, 3,993, 3,532 | 5,413, 5,413, 5,414 |

The thread's write calls were 1.5 to 1.6 per second before, and 1.4 to 1.5 afterward. 100 nodes were not measured. A unit test with 99 peers counts one page per second.

The stronger checker first reported two losses that were its own. A host that turns Byzantine stores nothing, and a rekeyed host inherits its disk. And hosts commit
different numbers of empty blocks at the end of an epoch, so the highest committed vote differs between them.

## Four gaps of that design

| Gap | Fix | Rejected |
|---|---|---|
| A node skipped a peer's committed vote if it had a higher one of that signer and view. After a fork, each side has committed its own vote, and only the holder of the higher one has the linking headers | The skip is deleted. A node skips only a statement that it has, or whose block it has just committed | Skipping while the header is unreadable, which loses the pair in an archive's outage |
| Releases up to 0.7.0 stored distant pairs without evidence, and nothing compared them again | The old shared list is compared once, 1,024 records per request | Scanning all statements, whose samples grew with the blocks |
| Faulty voters let all nodes but the leader commit the last empty block. The leader never acknowledged its votes, so the cluster never became idle: 1 of 600 seeds with long faults | Once commits pause, a node takes the votes up to its highest logged block | Taking them always, which keeps a vote forever whenever a page overtakes a commit |
| One pair with unreadable headers made `evidence` fail without any proof. A signer can choose a pair that spans a loss | Complete proofs are printed first, and the failure follows | Omitting the pair silently |

Each `statements` thread of 31 local nodes, one run per release on a busy machine:

| | 0.7.0, release build | This design, debug build |
|---|---|---|
| 50 entries/s | 10.7 KB/s, 1.8 writes/s, 2.7 ms of CPU per second | 19.1 KB/s, 1.7 writes/s, 2.9 ms |
| The first 8 s without load | 0.6 KB/s | 2.8 KB/s |
| The next 32 s | Nothing | Nothing |
