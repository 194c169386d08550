# A complete time range gained an entry after a configuration change

**Found by** the developers from reading, and reproduced by an independent model tester of consensus.

**Symptom.** A past range had one entry. Four of seven clocks were set back a day, a configuration change and an append followed, and the range had two.

**Cause.** A change restarts block times from the time of its block, which is how a ledger recovers from clocks that were ahead. With clocks that are behind, the same step moves block times into the past.

**Fix.** The nodes cannot tell the two apart: clocks that were ahead and are now correct give the same headers as clocks that were correct and are now behind.
That takes a clock outside the cluster. Each node now reports the time to which a change would lower block times. An operator's client refuses the change
if more than `f` voters report a time over 5 s before its own (C8).

**Rejected.** Never lowering block times would keep a ledger in the future after clocks were ahead, and would change the times of entries in ledgers that have already recovered from that.

**What remains.** The range can still grow if the operator's clock is behind too, or if most clocks fall behind between the check and the commit. A disaster recovery makes no such check.

**Cost.** While most clocks are behind the ledger's block time, operators must correct them before any change.

**Test.** `a_change_may_lower_block_times_only_to_the_operators_time`.

## With the operator's clock behind too

One wrong time source can set all those clocks back, and a routine change then passed the check. No clock can decide that case, so lowering block times is
no longer a side effect: the clients refuse such a change unless the operator passes `--lower-block-times`. They ask until their timeout, because delayed
announcements can make block times appear ahead for a moment.

**Cost.** The remedy for clocks that were ahead needs that option, and so does any other change until then.

**What remains.** The clocks can fall behind between the check and the commit. That was [fixed later](bug-clocks-fall-behind-during-a-change.md).

**Tests.** `test_complete_range_gains_no_entry_while_all_clocks_are_behind`. `test_complete_range_gains_no_entry` is expected to fail.

## A waiting `submit` still lowered block times

**Found by** an independent model tester of consensus. All clocks went back by 13 s. `submit` waited, exited 0, and a complete range gained 2 or 3 entries.

**Cause.** A node reported a decrease only if the block time was over 500 ms ahead, and `submit` went on at the first poll without a report. That tolerance is sound
only while the parent's header binds the next one (B3). Here headers had already gone back. A missing status or median also counted as no decrease.

**Fix.** While the newest header precedes the block time, a node reports a decrease until its time is 10 s past it. An older header gets no vote (B4), so this also
holds against a faulty leader. Without a median it uses its own clock. The client needs `f + 1` voters that report none, in the statuses of its last readiness check.

**Rejected.** A wait of 1 s after the check delays every change, and leaves a slow or faulty leader the same gap.

**Cost.** Up to 10 s more of waiting on an idle ledger after wrong clocks. A change needs one round of statuses less.

**Tests.** `no_logged_header_precedes_the_block_time_once_c8_allows_a_change` and `missing_statuses_do_not_pass_the_check_of_block_times`.
