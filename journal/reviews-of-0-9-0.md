# Reviews of the fixes of 0.9.0, and open leads

Independent models tested the build before the fixes, and then attacked each group of fixes on the real programs. They shared one machine with the builds,
at a load average of 100 to 480, so none of their runs says anything about speed.

## What the tests before the fixes found

| Part | Finds | What held |
|---|---|---|
| The core | No connection over a round trip of 1 s (open) | 11 recorded histories with 590,000 entries, 489 power losses and 509 rounds of faults. No safety check failed. The three histories with 22 nodes stalled, probably for lack of CPU time, and were not repeated |
| Clients | Nine. Five came with pushed inboxes and overlapping rounds, which no test had run against 0.8.0 | 411,000 keyed entries of four writers under faults |
| Operators | Nine, with [one loss](bugs/bug-dropped-backup-became-history.md). Three broke the upgrade from 0.8.0 | 13 recoveries under keyed load, and 14 procedures on MinIO |

## Verdicts on the changed rules

| Rule | Model check | Review |
|---|---|---|
| B4 and S8: nothing is signed for a header that is ahead | The existing time models pass | Sound with an echo round. The gap without one is open |
| B6, S1, S2, V1 | None added | Sound |
| B1: ranges of clocks | The model of close signatures allows any time in the range | Accurate. It still stopped appends beside nodes that cannot vote ([the second fix](clock-ranges.md)) |
| The confirmation of epochs | None | The quorum's branch is sound. It missed [the origin's key](bugs/bug-retired-host-key-counted-as-its-successor.md), and the certificate's branch rests on the client's clock (open) |
| The key window | None | Sound for clocks that are ahead, and not for clocks that were behind from the first start (open) |
| J5: a wipe and dropped blocks | None added | It [skipped unreadable segments](bugs/bug-wipe-erased-unscanned-segments.md) |
| J4, J7: [the branch of a log or a loss](branch-identity.md) | None added | Held on a loss and a recovery of 0.8.0, with wipes and an unproved tail |
| C6: no revoked key returns. J5: a removal reads whole copies. B1: a suspension | None added | Held on real processes. No machine was suspended |
| The relay of statements from a stalled store | None added | No use against an honest node. Beside 0.8.0 and with more than `f` hung stores, its pages fill those nodes' queues and appends stop. A cap on unanswered pages has [ended that](bugs/bug-relay-filled-the-queues-of-old-nodes.md) |
| The limits of evidence | | The argument justifies an instant, and not 1.5 s |
| [Open limits of times and lists](open-limits-of-times-and-lists.md) | | An echoed block must keep its time, also if its echoes are withheld: one lock among five reports looks like two liars and a receipt. The argument on lists covers a deliberate editor, and not an accident |
| [Conflicts by key](conflicts-by-key.md) | Passes, with 17 mutations | See [below](#format-version-3) |

Each of the four reviews found a bug in the fixes that it attacked. Five were new: the decoding of `Idempotency-Key`, the limit on a key's addresses, a panic in the wipe's scan, a slow audit, and that relay.
The confirmation of epochs also costs reads without a quorum.

No independent test has run the new Python SDK, so its HSM fixes and a writer's recovery after `--resume` rest on their own tests. Nor has one attacked the fixes of exports, resumed inboxes, nginx and the demo,
or the second fixes of the clocks, the wipe's scan, the security log, the audit's turns and a process's first confirmation of its epoch.

## Format version 3

One model that had written none of these changes read each with its argument. Independent tests then ran the real programs.

| Rule | Model check | Review by reading | Independent test |
|---|---|---|---|
| [I2 to I4, I6](conflicts-by-key.md) | I1 to I3 with 17 mutations, and I4 with four | No defect. Expiry follows the parent, and each exemption from the skip list rests on an honest node's log | No double commit among 165,000 keys under faults, or from over 60 withheld submissions. [Redundant gateways were refused](bugs/bug-redundant-gateways-exhausted-the-skip-allowance.md), which the review had missed |
| [I5](keyed-writer.md) | None. The simulator runs it | Only its rounds and lookups were read | Four bugs, one of them a first append that was reported as a repeat |
| [The window in snapshots, joins and plans](key-window-state.md) | None | No defect in the snapshot's ID or the plan. The files were not read | None in 14 runs with 2.59 million keys, about 425 faults and 21 recoveries. No unsynced write was lost |
| [Which keys have expired](key-index.md#time) | None | **Passed a rule that [committed a key twice](bugs/bug-backward-clocks-expired-live-keys.md).** The review took eight wrong days in a row for impossible. The fix deletes that rule, and only keeps more keys | That, and [deleted days that were never read again](bugs/bug-corrected-clocks-left-keys-deleted.md) |
| [The counter's witness](counter-witness.md) | 64,951 states, with six mutations | No defect | No false lost state in those 14 runs |
| [An echo round at every size](acknowledged-times.md) | Passes with 4 nodes | No defect | Those runs included 4 nodes |

Two tests of reports without locks now run only in version 2, and have no counterpart in version 3. A bulk input that is sent twice at the peak replaces honest leaders, for an unknown reason.

## Progress, expiry and evidence

Three further models tested bf10fef6 for about 45 minutes each.

| Part | Finds | What held |
|---|---|---|
| The core | Two timeouts of keyed appends | 14 recorded histories of 7, 13 and 22 nodes with 1.09 million entries, enclaves as services, and 573 power losses that dropped or tore unsynced writes. 42 power cycles of a whole cluster kept every acknowledged entry. The run of 22 nodes stalled at a load average above 300, and was not repeated |
| Clients | Nine, with [two double payments](bugs/bug-changed-list-paid-twice-after-an-outage.md) and [a late receipt](bugs/bug-padded-probe-postdated-a-receipt.md) | 19,600 requests with two lying nodes, and 104,000 Python appends |
| Operators | Five, of which four stop keyed appends | 611,000 keys through 87 recovery plans, 74 restores and 29 wipes, also on MinIO |

Three others then read the fixes, and attacked them on the real programs. Each found regressions.

| Rule | Model check | Review and test |
|---|---|---|
| [I7](key-expiry.md) | Eight mutations. It has no epochs, losses or disagreeing nodes | The running time held over 10 days in steps. Its rule for reusing a key [paid twice](bugs/bug-calendar-reuse-of-a-key-paid-twice.md), and is deleted |
| [C13](current-epoch.md) | Six mutations, for one ended epoch | [Refuted twice](bugs/bug-lagging-voter-confirmed-an-ended-epoch.md): by a lagging voter, and by two changes in turn. The third version was read and accepted, and the second case passes on it |
| [The order of a list](ordered-key-lists.md) | None | It had left out format version 2. After that fix, 1,655 changed lists held in both versions and across six activations |
| [V1](quorum-response-time.md) | It is no safety rule | [Two partial partitions stopped commits](bugs/bug-partial-partition-kept-a-useless-leader.md), and are fixed. A slow disk beside 0.8.0 is a known issue |
| R3: probes count as a stall | None added | A connection's first probe counted too. Sound after that fix |
| C6: the counter's witness | None added | Sound by reading. No false refusal in 112 exports |
| C8, J5: enough voters with a key index | None added | Accepted. The refusal has no override |
| R5: the insertion of blocks | None | It misordered pipelined blocks, and was reverted. [A second version](bugs/bug-mixed-backups-and-rebuilds-past-damage.md) passes that test |

| Argument that no design avoids a limit | Verdict |
|---|---|
| Lists of 0.8.0 without their markers; an echoed block's time; two hung logins | Accepted |
| A receipt after an outage and a wipe; inboxes without a quorum; no expiry under a closed future time | Rejected, because each has a design. They stay known issues |
| Faulty nodes that respond to probes; the delay by a signer's padding; the link to a removed node | Only partly proved. They stay known issues |
| Votes that a crash loses | It covers the write, and not the spool's pause of 20 ms, a flood, or a node that is behind |
| Most clocks that run through a week in an hour | An assumption, since monotonic intervals would avoid it |

One reviewer read every changed test, and found these weaker than before. Another went through them again.

| Test | Change | Now |
|---|---|---|
| `test_a_node_frees_its_disk_after_an_archive_outage_with_short_entries` | A limit of 10 s, which depended on the machine, became 60 s without progress | Unchanged. Its defects stop the node for good, which either limit shows. No test bounds the speed of that catch-up |
| A signer's process test | 30 s instead of 8 s for the entry after a hung signature | `a_hung_signature_ends_after_3_s_and_delays_no_later_one` bounds the signer's share exactly, with a simulated clock |
| `writers_stay_spread_while_the_backlog_of_an_outage_drains` | 14 resends instead of none | None after a pause, and no writer may move. **The writers are worse after refused connections:** 70 of them send 12 copies in 6 s, which is now the limit, and 26 in 30 s. That came with [the races](hedging.md#moves-only-after-a-comparison) |
| `is_return_smooth` | One leader change instead of none | Unchanged, and not weaker. A restarted voter ends a view by R3, so its expected failures could never have passed. The run of 7 nodes has exactly one change, and fails by its p99 |
| `a_rebuild_of_the_key_index_reads_no_expired_history` | One segment is unreachable, not the whole archive | The whole archive is again, while the retention period is local |
| A node that suggests a long interval | Removed with its rule | Restored as an expected failure. **The writers are worse:** they no longer leave that node, which is a known issue |
| An append behind a chain | Removed with its rule | Restored. The chain has the first entry, because it now admits no more than its timeout allows |

## The last tests

Three new models tested acb320ab for about 50 minutes each.

| Part | Finds | What held |
|---|---|---|
| The core | Two. [A backlog on a slow link](bugs/bug-backlog-on-a-needed-slow-link-never-drained.md) was a regression | 782 rounds of faults on 4 to 20 nodes, 85 changes of voters, 29 partial partitions, and 665 power losses that kept all 139,165 acknowledged entries |
| Clients | Six, with [a repeated payment](bugs/bug-comparison-paid-under-expired-keys.md). Four needed a slow or long link, which no earlier test had given a client | 37,411 calls with two lying nodes, 33,153 under faults, and 357 changed lists across the activation |
| Operators | Five, none of them a loss | About 1,200 random steps of the runbooks under keyed load, and upgrades with 2.4 million keys |

Three others attacked the fixes on the real programs. No model check covers any of these rules.

| Fix | Verdict |
|---|---|
| R5: repeated and inserted blocks | Kept. 143 mixes and gaps passed. A survivor with mixed backups now meets [an older bug](bugs/bug-damaged-survivor-cannot-export.md), which is open |
| Lookups of keys after a join without keyed streams | Kept. No key committed twice across joins, restarts and the activation |
| Certificates in a catch-up, and the anchors of a receipt | Kept, after a fix of the anchors' round trips. Faulty peers were only read about or mocked |
| The comparison of a list's keys | Kept. 692 changed lists passed under faults. Nobody but its author ran it across an expiry |
| The window of a keyed input, and the pages of a repeat | Three regressions, which are fixed. The final window and the last condition of the writer's move ran only against the finders' scripts |
| Slow writes beside 0.8.0, the writers' hedges, the wait of `status`, the guard of the data directory | Kept. The hedges' debt can fail appends with a timeout of 1 s, which is a known issue |
| A signed loss in an uncertified tail, a dropped history in a report | Only read |
| The changed tests | As strict as before |

Of the 196 earlier reproductions, 186 pass on a release build of these fixes. The other ten depend on format version 2, on a jump of the clocks, on an exit code of `submit` or on a wrong count of connections.
Adapted copies of all ten pass, one of them after a setup that timed out on the loaded machine.

`running_nodes_copy_restored_blocks_between_two_gaps` failed once without a log, and in none of about 50 later runs. Its cause is unknown.

## Leads that nobody has tried

All are from reading, unless they have a figure.

| Area | Lead |
|---|---|
| Times | A leader that alternates backdated empty blocks with anchors adds a run to the time index per anchor, and each time query copies all runs |
| Large clusters | The timed simulation shows slow returns with 7 and 31 nodes. With 100 nodes at a tenth of the peak it failed no append, so that fault has no test |
| Leaders | With counter writes of 5 s, honest leaders are still accused. Faulty peers may claim to be catching up, to be chosen as servers. With 22 starved nodes, the statement threads took 2.1 of 3.5 cores |
| Writers | A standby that lies about `is_origin`. A flood within 20 s of a restart. `append_many_once` gives up if its first 32 MiB all time out. Constant hedges on a near node can postpone a writer's return |
| Catch-up | Its threads have a low priority, and one wiped node did not catch up in 60 s on saturated cores. Compare with 0.8.0 |
| Archives | After the repair of a gap of 600 MB, the archive stayed at 1 of 40 segments for 35 to 130 s in five of six runs. A rebuilt page of an index of 0.8.0 may name another copy of a repeated block |
| Operators | A wipe that races with a demotion may pass both checks of the key indexes. The first plan for a pending move may count the old machine as a survivor |
| Evidence | `StoreEpochs` blocks the consensus thread on a full disk |
| Keys | After the wipes that follow a signed loss, its members wait while `status` needs no action. In format version 2, a writer's known length may outlive an unproved tail, which would stop that writer and commit no key twice |
| Dropped branches | An auditor without the recovery's proof may accept a dropped certificate. `status --verify` compares no samples between nodes |
| Copies | `nuvale node` as root in a service's directory is not refused. A refusal would also stop root in a container with a user's directory |

## What the fixes cost

A quiet 32-core machine without IFMA ran 96e092ba and ee6dcc15 alternately, three times each, with release builds and each one's own generator. No request failed.
The figures are the medians of p50 / p99 in ms, with the worst p99 in parentheses.

| Load | 0.8.0 | With the fixes |
|---|---|---|
| 150,000/s for 10 s | 10.6 / 19.0 (21.8) | 10.4 / 15.6 (28.1) |
| 3,000/s | 4.6 / 6.6 (8.0) | 4.0 / 5.9 (9.5) |
| The peak with two nodes down | 9.3 / 13.6 (13.8) | 9.5 / 13.8 (19.1) |
| The peak on 4,000 connections | 34.9 / 53.4 (55.9) | 33.2 / 47.6 (67.5) |
| `envelopes.toml` at 15,000/s | 12.7 / 67.5 (91.7) | 10.4 / 66.2 (100.2) |
| Its delivery to the inboxes | 17.0 / 48.5 (55.6) | 20.9 / 50.8 (67.9) |

Only the inbox's median is worse in every run. Its pushed pages wait up to 16 ms, which is a guess at the cause. The worst runs of the first four rows are all from one repetition, whose host withheld CPU time.
The ranges overlap, so no gain is established.

The fixes of progress and evidence were timed in the same way, bf10fef6 against 6fa9de84. The host withheld 2 to 12 cores in the first pair, so the cells have the other two. No request failed, and no view changed.

| Load | Before | After |
|---|---|---|
| 150,000/s for 10 s | 11.2 / 19.8, 11.7 / 17.5 | 11.7 / 17.7, 11.9 / 18.1 |
| 3,000/s | 4.3 / 6.5, 4.3 / 6.4 | 4.2 / 6.2, 4.3 / 6.6 |
| The peak with two nodes down | 9.6 / 14.2, 10.5 / 15.7 | 10.2 / 15.1, 10.1 / 15.0 |
| The peak on 4,000 connections | 34.8 / 51.1, 33.4 / 44.3 | 33.9 / 45.0, 34.8 / 46.3 |
| `envelopes.toml` at 15,000/s | 8.8 / 36.4, 8.7 / 46.0 | 8.8 / 45.0, 8.9 / 70.3 |

Only the last p99 is higher in both pairs. [Against 0.8.0](earlier-figures.md#format-version-3-before-the-last-fixes), on another machine, a9681353 costs 10% of the peak's median, 16% with two nodes down, and 35% of the envelopes' p99. No commit was isolated. With very slow commits and `--timeout 2s`, a long numbered append took 14 to 20 s instead of 6 to 7 s, in two runs each on a busy machine.

## Costs that were not timed

- A lookup of 62 to 510 keys uses gRPC again, and a polling follower pays a search for certificates per page.
- A gRPC connection yields every 22 KiB.
- A follower of an idle ledger, also a pinned one, now asks other nodes to confirm its epoch. A pinned gateway with 64 followers opened a new connection to one other node at least every 10 s for a minute, and kept the last.
  An earlier reproduction that waits for that node to have no connection therefore fails. The vanished client's own connection still ends after 100 to 110 s, as in 0.8.0.
- A removal reads whole copies. Payment messages take 0.53 stored bytes per payload byte instead of 0.41 at 3,000/s, and 0.35 instead of 0.30 at 30,000/s, in one run each.
