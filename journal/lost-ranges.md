# One representation of a lost range

## Problem

Up to 0.7.0 a signed loss named only heights. Each node then inferred three things by itself: where its history ends before
the loss, from which snapshot it continues, and whether its copy is complete. It used peers' refusals, three timers, a file of
"sources" and a search that transferred each range twice. Every `bug-*lost*.md` entry since 0.4.0 is a case that this inference
missed. Four faults remained:

- Intact blocks whose certificates were lost stayed only on the survivors, and the wipe of the last one left no node ready.
- A survivor kept its lost blocks as damage, so it never counted as a copy and could not archive their segment.
- One faulty peer could supply a snapshot that moved the boundary, which changed the times of entries.
- An audit of running nodes verified nothing after a gap.

## Decision

The operators sign both boundaries, and the snapshot travels with their signatures. Completeness is then a function of the
node's own map and the signed ranges. No peer and no timer enters it.

| Question | Options | Choice |
|---|---|---|
| What commits the blocks whose certificates are lost? | A new kind of certificate; the loss's `before` | `before`. A certificate would have to verify inside a replay that knows only earlier epochs than its signers'. The log keeps those blocks as uncommitted, each start commits them again, and no index snapshot covers them. The log format is unchanged |
| Which boundary qualifies? | Only more than `t` equal reports; only certificates; also a consistency proof | Also a proof. Nodes have different segment boundaries, so each end of a common gap usually has one reporter, and equal reports alone would widen most losses by a segment. A proof fixes positions but not headers, so the blocks next to such a boundary get no time |
| How do several losses combine? | The newest replaces the others; their union | The union. It needs no order, and an older file cannot undo a newer one. Its cost: after a backup has restored blocks, a copy without them still counts as complete, and only the operators' checks compare copies |
| What does a survivor do with its damage? | Stop counting it; wipe the node; pad each block | Pad. Uncounted damage would still fail backups, audits and uploads, and would fill the repair queue. Padding has the block's extent, so the index stays valid and a restored block fits again |
| Who finds a snapshot within a restored backup? | Nodes, by a search; `declare-loss` | `declare-loss`. The first blocks of a gap spread by themselves. Later ones need a snapshot, which is exactly what no node can verify alone |

The consistency proof of `before` has the hashes of the first subtrees of the gap, and the frontier of `resume` has the rest.
The loss carries the former, so an entry before the gap has an inclusion proof against every later checkpoint. Without them a
node could store the uncertified blocks, but could prove them to no client.

## Wrong guesses

- "A boundary that all nodes report equally is confirmed." After one loss, every node repeats its unconfirmed boundary, so a second
  declaration would confirm a false one. A report now says whether it attests a boundary. The exhaustive test has that mutation.
- "A survivor can pad whatever is damaged locally." Its padded segment may replace an object that is damaged elsewhere and has the
  block. It reads that extent from the archive first.
- "A padded segment is archived like any other." The archiver looks for the header of each indexed block in an object, took the padded one for another
  backup's, and uploaded it 67 times in 6 s. It now skips the padded rows.
- "The challenge can skip a node's own gaps." Nodes that hold different parts of a loss then give different digests. All skip the signed positions.
- "Padding destroys nothing, because the damaged bytes are saved." A read fills an unreadable page with `ff`, and a download skips a whole 64 KiB
  chunk, so neither gave the real bytes. A transient `EIO` on the only holder of restored blocks erased 63 entries in a test. Now no padding, and no repair of a
  neighbor, writes an unreadable page with a lost block, and the raw object is saved before an upload replaces it. The cost: a permanently bad sector needs
  an operator's copy of the file. Keeping the old inode by a hard link would avoid that, but the last segment is open for appends.
- "A padded block stays padded until a peer sends it." An operator can put the file back. The node then served 36 entries that it reported as lost, which
  is the only input of the wipe's comparison. A start, each check of a segment and a timer now read the record again.
- "An audit meets a loss at its first block." A loss has all blocks of a damaged object, and a survivor keeps the intact ones, so its log was called invalid. The
  audit now skips on the replay's error for an absent record, anywhere in the range, and on no other finding.
- "Both sides of a gap are certified, so they are one ledger." A fork before the gap passed as valid entries. The audit now compares the signed `before`.
- "A gap without entries changes nothing." It may have the anchor of earlier entries, whose cutoffs are now reported as unchecked.

## Check

`crates/recovery/tests/recovery/lost_boundaries.rs` runs the real selection on 819,200 cases: two honest reports and a false one,
every set of three missing blocks each, and every pair of 20 claims of the false report. Each of five mutations has a violation.

## Open

A survivor rebuilds an index page by a replay, which cannot pass padding: the rows of each stream link to lost rows. A node that has copied the
history around the loss has no such limit, because each of its parts starts at a snapshot. Splitting the survivor's log at `resume` would remove it.
