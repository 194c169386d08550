# Block times, and proving when

The logging rule B3, the waivers of B6 and the completeness rule below are those of releases up to 0.7.0, with the rule numbers of that time.
[close-records.md](close-records.md) says what replaced them.

## Problem

A header's time was the leader's unchecked claim. A leader whose clock was 30 days behind made times go backward, and a receipt
that was fetched later had the newest block's time. Nobody could ask for one day's entries.

## Rules for times

| Option | Outcome |
|---|---|
| Only withhold the vote from a misdated header | Not built. Its leader reports it, V4 makes it the next base, and it commits without one honest vote. Its entries are then in no day that anyone asks for |
| Correct such times when reading, with the minimum over later blocks | Not built. One backdated block would drag all history with it, and the maximum has the opposite flaw |
| Refuse to log a misdated block (B3) | Chosen. V3 counts only a report whose chain the leader has validated, so V4 is unchanged and reads no clock |

With B3 alone, an honest leader with a slow clock still repeats its parent's time, which on an idle ledger is days old. So nodes
adopt their peers' time (B1). Two wrong clocks then cause not even a leader change. A late block cannot be told from a backdated
one, so faulty nodes can still [date a block back to its parent](bugs/bug-leader-backdates-block.md).

### Two holes in the first rules

- A parent more than 2 s ahead did not bind its child, and 2 s was also the limit for logging it. A block dated 1,998 ms ahead thus
  committed, and a node whose clock was 20 ms behind logged a child dated 30 days back. The others refused it until five views had
  failed, when B3 yielded to the backoff level.
- Each node kept its own clock if that lay between the `f + 1`-th lowest and highest. With three of seven clocks 18 s off, both groups
  did, and neither had a quorum.

The median fixes the second, but only if nodes take it over the same clocks. A node that has restarted does not know the clock of one
that is down, so silent peers must stop counting. For the first, the two limits are now 2 s and 10 s. That leaves the question of how a
leader change ends when honest nodes have logged a block that the others refuse, as after a correction of all clocks.

| Option | Outcome |
|---|---|
| Yield after failed views, or after some seconds without a commit | Removed. Faulty nodes can cause both, and one block dated years ahead would then misdate every later entry |
| Never let a header decrease | Not built. It needs no clock for the lower limit, but receipts would stay 30 days ahead after a correction of the clocks |
| Yield to a block that `f + 1` nodes have logged | Not built. Two forks with two and one holders leave four acceptable reports |
| Yield while `f + 1` nodes hold any such block (B6) | Chosen. One bit per announcement, which faulty nodes alone cannot set. It replaces the backoff level for useless batches too |

### Few holders, and nodes that are down

If at most `f` nodes held such a block and the quorum needed one of them, appends waited for the nodes that were down or wiped. The first
guess was that this state cannot be told from `f` faulty nodes beside slow honest ones. That is true, and shows only that the block must not
be accepted. It can still be discarded unless it may have committed, and the nodes often know more than the holders' requests.

| Option | Outcome |
|---|---|
| V4 keeps only a block that `fast_quorum + quorum - n - f` reports contain, and the leader validates only the base | Chosen. At 7 nodes it ends every stall but that of 2 holders and 2 nodes down, and at 9 nodes all. At 4 nodes the count is 1, so it gains nothing. The model forks with a count that is one higher |
| A node that has lost its last vote requests a waiver | Chosen. R4 counts it as a fault already. It ends every stall in which no node is down |
| Let B3 allow the highest time that the node has had | Not built. It misses a common case: the leader proposes, one follower logs the block, and the leader stops |
| Count the block's proposer, and clocks that were heard far ahead, with the holders | Chosen. It covers both. Clocks that were behind do not count, because a delay looks the same |
| Request a waiver for a block that is 4 s ahead, not 10 s | Chosen where the own clock agrees, because delayed announcements lower only the median. A block that was 9.6 s ahead had stopped a simulated cluster for 9 s |
| One count over holders, lost state and wrong clocks | Not built. One Byzantine node, one wiped node and one wrong clock are three faults, but they misdate nothing with separate counts |
| Commit in one round only with all votes | Not built. It would end the last stall, and cost every commit a second round while any node is slow |

The earlier argument for the remaining stall compared two runs at the three other nodes. That was wrong, because two of the three are
faulty in one of those runs. The threat model now compares each run with the one without a faulty node, at different honest nodes.

### A restart that splits the median

The simulator allows 20 s in place of 2 s for a commit after more than `f` wrong clocks. To see whether that hides a bug, four of seven simulated clocks were set
6 s, 18 s or 30 days off in either direction. Two of those nodes stopped, and a third node restarted. One seed, 12 runs each.

| Design | The next commit | Verdict |
|---|---|---|
| Correct clocks, 2 runs | 1.0 s | |
| As it is | 1.0 s to 4.9 s | Kept |
| A silent peer's clock counts for 1.5 s, not 3.5 s | 1.0 s to 2.0 s | It confirms the cause. Rejected: an announcement that is 500 ms late would then leave the median, also within the fault model |
| Forget a clock when its connection closes | Not built | It does nothing for a host that hangs or loses power |

The wait needs more than `f` wrong clocks, ends by itself and broke no invariant, so it counts as a cost of B1 and not as a bug.
`appends_resume_within_8_s_after_a_restart_splits_the_median` holds it to the threat model's limit. Byzantine nodes are not added, because with them no rule on times applies to so many wrong clocks.

### Delayed announcements

The highest of eight samples was meant to hide delays. With every clock right, ten announcements that arrived 20 to 30 s late still dated a
simulated block 20 s back.

| Option | Outcome |
|---|---|
| Compare blocks with the higher of the own clock and the median | Not built. Holders whose clocks are still ahead would request no waiver |
| Keep the highest sample, and let it decay | Not built. It does nothing for a delay that begins before the first sample |
| Count a clock that is far behind only with a recent echo | Chosen. While the clocks agree, announcements have no echo |

### Other limits of the logging rules

A fixed allowance for an epoch's first block would be a permanent stall without the backoff level, because nodes end an epoch with
different certificates and a faulty leader can aim between their limits. So the allowance grows with the clock.

Known gap, from reading: the logging rules exempt every block at or below a certified height. A lagging node can so log a block of an
equivocating leader's losing fork. If it restarts before it commits that height, it requests a waiver until it learns the certificate again.

## Complete ranges

An export of a range that had ended 12 s earlier exited 0 while an entry of that range was uncommitted, and the next range lacked it too.

| Question | Options |
|---|---|
| Which time selects | The header's own time follows a correction of the clocks at once, but after a step back it adds entries to ranges that were complete. The highest time so far never does, but one jump ahead would spoil every later range for good. Chosen: the highest time, restarted at each epoch from the header that ended the previous one, so that operators have a remedy |
| Which block completes a range | Only the current epoch's tip. Nodes commit different empty blocks after an epoch's last leaf |
| How an idle ledger gets that block | A request to the leader needs a message, a rule in the proposer, and another that replaces a leader who ignores it. A rejoin record that names no view has all three already, and is valid for earlier auditors |
| An end in the future | Failing would break `--until 9999-12-31` and the export of today so far. It is answered and said to be open. An end within 5 s is awaited, because the caller's clock may be another machine's |
| A receipt's day | A field in the receipt would pass `verify` unproved. Proving it takes the headers up to the certificate, a few hundred under load. It stands beside the receipt, on request |

A member's export scanned every leaf hash. It now merges the member's streams, and asks for the times of just those positions.

## Search

A plain binary search is silently wrong on ledgers of 0.1.0. The index of runs has one row per epoch and per decrease, and is
exact for any times. It is a file of its own, filled in the background: a new table in the snapshot would have rebuilt every index
during the upgrade.

A proof that a range is complete would need every header outside it. Answers are deterministic, so the client compares `f + 1`.

## Later receipts

The log has certificates as records and as justifications. Records are local, so a node that has caught up lacks them, and
after an idle period its next justification can be days later. Sending the records with catch-up pages, history pages and repairs
would have changed three mechanisms. B5 puts the certificate into the blocks, which all three copy. It costs two empty blocks
when the ledger goes idle, and nothing under load.

## Votes that other libraries reject

A batch verification cannot exclude a component of small order. Testing each `R` for it costs as much as verifying each vote alone,
so nodes do the latter for the certificates that they form. The key tables already verify that way, and without IFMA it doubles the
cost of votes.
