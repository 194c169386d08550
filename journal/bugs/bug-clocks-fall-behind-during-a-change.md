# Clocks that fell behind after the checks of a change lowered block times

**Found by** the developers, from reading. [Earlier fixes](bug-complete-range-gains-entry.md) left it open.

**How it showed.** On four processes, a packet filter delayed the record of `configuration submit` after its checks, and all clocks went back by an hour. With 0.6.0, a complete range went from one entry to two.

**Cause.** Only the operator's client knew whether a change may lower block times. Nodes cannot tell corrected clocks from wrong ones, but they need not if they know the operator's choice.

**Fix (C8).** The request has that choice. The origin puts its block time into the batch's nonce, which earlier releases only sort by. The leader leaves the batch out of a block that would precede that time, or any header of the epoch that it knows.
The other nodes drop the batch by the same rule, so they replace no leader. The client repeats the record until its timeout.

**Argument.** The rule only chooses among valid proposals, so no safety rule changes. A leader that drops a batch which the others keep is offered it again, and is otherwise replaced (V1). A follower that has dropped a proposed batch fetches it.

| Rejected | Why |
|---|---|
| A field in the signed change | Every verifier of an earlier release would refuse the epoch proof |
| A logging rule | Nodes that have joined or restarted know different highest times, so a faulty leader could make a base that some refuse |
| Repeat the checks before each attempt | The record may already be in a pool or on its way |

**What remains.** A client before 0.7.0 sends no choice. A restart can [lose the bound](bug-outdated-origin-lowers-block-times.md) or [hide the block time](bug-interrupted-change-hides-block-time.md). Nobody signs the nonce, so a faulty origin or leader can ignore it. That also takes more than `f` wrong clocks. With `--lower-block-times` and every clock behind, the run equals a correction of clocks that were ahead, so no fix exists.

**Cost.** Such a change times out as unavailable, and names no cause. Repeating it gives the refusal of the checks.

**Tests.** `a_change_that_keeps_block_times_commits_only_after_the_clocks_are_corrected` and `a_change_gets_no_block_before_the_time_that_its_origin_states`, in the simulator.
`known_issue_a_faulty_origin_cannot_let_a_change_lower_block_times` is expected to fail.
