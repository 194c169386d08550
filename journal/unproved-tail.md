# A recovery proves its tail, or operators sign that it does not

## Problem

Three switches let `recovery plan` drop acknowledged entries with exit code 0, and left no trace in the ledger:

| Switch | The operator's statement | How it was false |
|---|---|---|
| `export --ignore-counter` | The log was neither wiped nor restored | A crash had lost the last write with the counter, or a restore was undeclared |
| Deleting `log.dirty` | The same, after a crash of 0.3.0 | The last blocks were only in the counter file |
| `plan --confirm-empty-epoch` | No member has a receipt of the next epoch | One of 400 members was not asked |

No operator can know either statement. Three process tests reproduced the losses as expected failures, and five releases had added
checks around the switches (`log.incomplete`, saved commit proofs in reports, a refusal in `install`). In the other direction, too few
survivors or an undecided fork left no way to resume. All these checks were in the command line, so the simulator, which had its own
planner, never ran them.

## Decision

`crates/recovery` has `build_report` and `plan_recovery`, without I/O or a clock, and both programs call them. There is one rule: a plan needs
`n - quorum + 1` logs that their counters prove complete, in each epoch that it ends. Every other case is an *unproved tail*: too few reports,
a pending change with too few voters, an undecided fork, a receipt that the chain lacks. One option accepts it, and the operators sign that.

## Options

The model is `crates/model/src/recovery_tail.rs`: five nodes, one change, and any number of lost counters and undeclared restores of logs. The chosen rule
holds in 3,671,280 states for a replacement, and in 913,752 for a removal. Each rejected rule below is a mutation that fails. The real planner
ran on all 1,924 mixes of old logs and missing counters at 4 and 7 nodes: 658 give a plan without the mark, 1,078 a mark without a loss, and 188 a mark and a loss.

### Which logs without a counter count

| Rule | Result |
|---|---|
| All, on the operator's word (0.7.0) | One old log loses an entry silently |
| All but `f`, with no switch | Sound while at most `f` disks are old. But a backup has no counter, so restoring all nodes from backups without the marker gives `n` such logs, and the plan succeeds with no switch at all. That is worse than 0.7.0 in the most ordinary disaster |
| **None** | Needs no assumption on the number of old logs. The cost: a ledger whose nodes all lose only their counters keeps every entry, and still gets the mark |

The second rule was the first design. With the third, a restored, wiped, damaged or dirty log and a missing counter are all one kind of report. So
`export` need not refuse them, their blocks are kept, and `log.incomplete` has no reader.

### A pending change with too few of its voters

The first design was a *handover*: no node signs a view start in a new epoch until a quorum of the old voters confirms that the epoch proof is durable.
Survivors without the proof would then show that the epoch is empty. It was modelled, and not built:

- It keeps no additional entry. If the new epoch has entries and too few of its voters survive, they are lost either way, and the survivors only know
  more about why. Its whole gain is a plan without the mark when the change had not started.
- A committed epoch with all its voters running could stall for good, whenever the old quorum fails just after the commit, as when a site is replaced
  because it is failing. Removed and rekeyed nodes would become necessary for liveness.
- A confirmation is no vote, so no counter records it. One undeclared restore of a log then makes the plan call an epoch with entries empty, which is the
  mutation `TrustsHandover`. Fixing that needs a new enclave request, also on removed nodes.
- Changes that earlier releases have logged would need the signed mark anyway.

### Where the mark is

| Place | Result |
|---|---|
| A signed file beside the plan, like lost ranges | Nodes must spread it and clients must fetch it. A faulty node can withhold it, and an offline verifier never has it |
| A new header field or control record | Changes the bytes of every header, or adds a record that ordinary blocks must refuse |
| **The nonce of the recovery block's batch** | It was fixed at 0, and the signed header covers it. So every epoch proof has the mark, with no new message or file. Clients of 0.7.0 reject a marked proof, which is right, because they could not report it |

An undecided fork drops both branches. Keeping one would save its entries half of the time, but a receipt of the other could then lie below the plan's size
and verify offline.

### A kept block that never committed

A survivor that was cut off as the leader has uncertified blocks, and the lost nodes may have committed others at those positions. The first marked plans kept those
blocks and checked only the size of a receipt, so the dropped receipt and one for the kept entry both verified offline.

| Option | Result |
|---|---|
| Keep only certified blocks | Exact, but a ledger that has lost only its counters would lose its last acknowledged entries |
| List the kept blocks in the epoch proof | Exact, but changes the encoding of every epoch proof |
| Put the certified size into the nonce | Only the batch's digest is in the header, so a verifier would have to search for the value |
| **Sign the count of uncertified entries in `timestamp_ms`** | A recovery block has no time, and a count is a time in 1970 like 0. A receipt of a kept block between the certified one and the last is refused offline, and an audit accepts it |

### Reports that precede a known epoch

`plan` first refused them, so backups from before the last change could not resume a ledger. Deleting `cluster.epochs.json` avoided the refusal, and with whole machine images
also the mark. Continuing in the known epoch would keep clients' proofs valid, but no report has its stream heads, so a member could append a second entry with one sequence number.
The plan now drops the known epochs with the mark. A header does not name its configuration, so the new epoch must share no node key with them.

### The exhaustive check of both rules

`dropped_receipts` runs the real planner and verifier on 2,640 pairs of a logged and a committed chain. The written argument had three gaps:

| Gap | Count before the fix | Fix |
|---|---|---|
| A plan completed a pending change that had never committed. Its empty epoch had the number and the keys of a dropped one, so a dropped certificate of its starting size verified | 356 certificates and 1,676 cutoffs in the 2,160 cases without machine images | An epoch without a proposed block also gets the check of the previous tail. This works when nobody knows of the dropped epoch |
| The same with a known epoch and enough survivors: the record fixed the keys, and the key check refused them | No plan was possible | The known proof shows that the record never committed, so the plan drops its block. The key check then has no exception |
| A cutoff at the certified size verified, and declared a kept entry late that its signers had never committed | 432 cutoffs | A cutoff also needs its next leaf to be certified |

The independent verifier, like the format's description, rejected every recovery that completes a pending change, because that block adds no leaf.

The recovered chain has no key of a dropped epoch, so its signatures equal forged ones. Listing the dropped configurations in the proof would change its encoding, and would miss
the epochs that operators do not know. The error keeps its cause, and adds the signed loss as a possible explanation.

### A restored log with a replaced block

The start compared only heights. A backup with another block below the plan's height adopted a snapshot, voted, and kept the dropped entry in a history that never became complete.
The start now compares digests, from the signed header down through the plan's blocks. It also checks each part of the history, because a node that learns of the recovery from its peers
adopts a snapshot before its next start. Without the plan's blocks, it refuses a commit in the uncertified tail, and `recovery install` decides that.

### A machine that is restored with its counter

Its state equals that of a machine that stopped earlier, so only a later signature of that node in other hands shows it. `plan` already read each report's newest
certificate. It now also reads the justifications of all reported blocks, which have other signers. A record in the data directory would add nothing, because it goes back with the log.
If every other survivor was down since the image, only a receipt remains. `RestoresWholeMachine` shows that in the model, and the threat model lists it.

## What failed on the way

- The simulator's first run with the real planner refused an honest-looking report as stale. It was a tampered one that hid an epoch, which `plan` names correctly, and the simulator did not expect that refusal.
- After a second plan had ended an unstarted epoch, a simulated power loss restarted the lost hosts, which were a quorum of that epoch and committed in it. The assumption that lost nodes never run again
  is needed exactly when the tail is unproved, and the simulator now keeps it there.
- A client whose checkpoint was dropped would have waited for a size that no node had. It now compares its checkpoints with each marked epoch end.
- A killed client has its newest certificate only in a recent file, which it ignored as torn if the certificate lay beyond its epoch. It then continued without reporting the loss.
- A restored backup with dropped blocks joined, voted, and never completed its history. Truncating it would destroy the only copy of lost entries, so the node refuses to start.
- A restored log that ended in a dropped empty block has the certified size, so it passed, and its history never became complete. The start now requires the plan's blocks for a tip
  of that size unless it is the first. `install` saves even an empty list, because a tip below all of them is certified.
