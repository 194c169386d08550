# A plan committed one survivor's block that was dated far ahead

**Found by** a model reviewer of the threat model's arguments, by reading. The process test below reproduces it with reports that the test signs.

**How it showed.** One faulty survivor of four, which had led the view, added a block of the year 2200 to its report. `recovery plan` kept it, and block times continue from the last header that a plan keeps.

**Cause.** Nothing in a rebuild read a header's time. The threat model argued that a made-up block looks like a committed one. But a committed block has an honest voter, so by B3 it is at most 2 s ahead of a
moment before the plan, and does not precede its parent.

**Fix.** `plan` refuses an uncertified block that precedes its parent, or is more than 5 s ahead of both the operator's clock and the certified tip, and names the reports that hold it. It advises leaving
them out only if enough others remain. An epoch's first block has no parent's header, and gets the lower bound that B3 gives it. An independent model reviewer of the recovery noticed that this was 0 after a recovery, whose header has no time, so the last block that the earlier plan kept now counts instead. The upper bound is not relative to each parent, because a chain of blocks could then add 5 s each. With more than `f` wrong clocks such a block can have committed, so
`--accept-misdated-blocks` keeps it, and gives the plan of earlier releases.

| Rejected | Why |
|---|---|
| Drop the block | The plan would depend on each operator's clock, and a wrong one would drop an acknowledged entry without a message |
| Keep it if more than `t` reports hold it | With three survivors `t` is 0, so one faulty survivor would still go unnoticed |

**Not covered.** The first block of epoch 0 has no lower bound. A false time between the parent's and the time of the plan. An operator who leaves out an honest report because of a wrong clock uses up one of the `t` tolerated reports.

**Cost.** A recovery after wrong clocks can need the option.

**Tests.** `crates/consensus/tests/rebuild/block_times.rs`, and `a_plan_refuses_an_uncertified_block_that_is_dated_ahead` in `crates/cli/tests/processes/reconfiguration/false_reports.rs`.
