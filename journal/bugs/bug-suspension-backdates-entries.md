# Entries were dated back after a suspension of three machines

**Found by:** an independent model tester of the core.

**How it showed:** After a simulated suspension of 20 s, all 14 new entries got block times 20 s before their creation, although every wall clock was right.

**Cause:** The peers' clocks and the adopted time are offsets from the monotonic clock, which omits a suspension. The node took its own clock for wrong, and kept the old time until it heard `2f + 1` clocks again.

**Failed attempt:** Commit ce660e99 added the difference of `CLOCK_BOOTTIME` and the monotonic clock to all offsets. No entry was then dated back, but [a wrong duration stopped appends](bug-wrong-suspension-stops-appends.md), so it was reverted.
Not tried: discarding the samples after a suspension, and proposing nothing until there is a new median.

**Test:** `known_issue_the_time_includes_a_suspension` is expected to fail.
