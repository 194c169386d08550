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
| What does a survivor do with its damage? | Stop counting it; pad each block; continue its replay at `resume`; wipe the node | Wipe. Padding was built and [removed](#padding). A replay from `resume` would need the log split into parts, which a wipe and a join already do |
| Who finds a snapshot within a restored backup? | Nodes, by a search; `declare-loss` | `declare-loss`. The first blocks of a gap spread by themselves. Later ones need a snapshot, which is exactly what no node can verify alone |

The consistency proof of `before` has the hashes of the first subtrees of the gap, and the frontier of `resume` has the rest.
The loss carries the former, so an entry before the gap has an inclusion proof against every later checkpoint. Without them a
node could store the uncertified blocks, but could prove them to no client.

## Wrong guesses

- "A boundary that all nodes report equally is confirmed." After one loss, every node repeats its unconfirmed boundary, so a second
  declaration would confirm a false one. A report now says whether it attests a boundary. The exhaustive test has that mutation.
- "The challenge can skip a node's own gaps." Nodes that hold different parts of a loss then give different digests. All skip the signed positions.
- "An audit meets a loss at its first block." A loss has all blocks of a damaged object, and a survivor keeps the intact ones, so its log was called invalid. The
  audit now skips on the replay's error for an absent record, anywhere in the range, and on no other finding.
- "Both sides of a gap are certified, so they are one ledger." A fork before the gap passed as valid entries. The audit now compares the signed `before`.
- "A gap without entries changes nothing." It may have the anchor of earlier entries, whose cutoffs are now reported as unchecked.

## Check

`crates/recovery/tests/recovery/lost_boundaries.rs` runs the real selection on 819,200 cases: two honest reports and a false one,
every set of three missing blocks each, and every pair of 20 claims of the false report. Each of five mutations has a violation.

## Padding

Commits `ab09448e` to `373ab5dd` replaced each damaged lost block with a padding record of the same length, so that a survivor counted as a copy
and could archive. The guess was that an intact segment is a usable one. Each of these findings needed another rule:

| Finding | Kind |
|---|---|
| A read fills an unreadable page with `ff`, so a transient `EIO` on the only holder of restored blocks erased 63 entries | Loss |
| A download skips a whole 64 KiB chunk, so the padded upload destroyed that chunk's intact records | Loss |
| After a file was put back, the node served 36 entries that it reported as lost, which a wipe trusts | Loss |
| A replay ends at padding, because the rows of each stream link to lost rows. So a node that counted as a copy could not rebuild its index, and no backup of it gave a recovery report | Loss |
| Archived padding was never fetched again, and one padded object was uploaded 67 times in 6 s | Stall |
| An audit without the loss file called the log invalid | Wrong answer |

So padding is gone, and the damage stays damage, as in 0.7.0. The cost is one wipe per such node, and `f + 1` other copies before it.

**What the wipe needs.** It is refused if the other copies lack a position that the node may hold, so the node must report its damaged lost blocks as gaps.
The repair queue cannot supply them: it has 65,536 blocks, the archiver makes only four damaged objects local, and it includes transient failures.
A node with known damage therefore reads the signed ranges again and again, in both tiers, for 100 ms of each 500. The result is only in memory, and has no block with an unreadable page.

**Unreadable pages.** The first guard consulted the signed losses, which a start has not read yet, and which a restored node may get only from a peer.
Now no repair of other records writes an unreadable page with any committed block. Only the repair of a block consults the losses, because two
blocks in one bad page would otherwise wait for each other. A start was a third writer: it ended the log after the page, and its second replay then found no committed block there.
It now keeps the file itself, by a hard link, and continues on a copy. Checking only the removed bytes for such a page was not enough.

## The split

A replay ended at damaged lost blocks, so a backup without an index gave no report, and if only such backups remained, no command recovered the later entries.

| Option | Verdict |
|---|---|
| The replay jumps to `resume` within one index | Every table needs holes, and each reader the rules that the parts of a history have already. Its rows would differ from the archived tables |
| Rename the later segments into a new part | Checksums cover the segment number, and archives have the objects under the old part |
| A running survivor joins from its own state | Keeps a true state, but must move the last vote atomically, and does nothing for a backup that exists already |
| **Copy the later records to a part that continues `resume`** | Chosen. The result is the layout of a node that has fetched around the loss, so reads, audits and archives need no rule. It needs space for the copy |

The resulting state has unconfirmed stream heads, so the node joins before it votes. If all remaining logs are of that kind, nobody can attest a snapshot. The node then executes the installed plan by itself,
and continues if it reaches the snapshot that the operators have signed. The signatures of the loss are not checked for a split, because the proof of their epoch may lie behind the damage.

A node that keeps its index does not split by itself. All nodes often have the same damage, and would then all lose their confirmed state at once.
Damage that extends beyond `resume` still ends the new part, and the node fetches the rest from its peers.
