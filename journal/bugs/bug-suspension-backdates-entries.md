# Entries were dated back after a suspension of three machines

**Found by:** an independent model tester of the core.

**How it showed:** After a simulated suspension of 20 s, all 14 new entries got block times 20 s before their creation, although every wall clock was right.

**Cause:** The peers' clocks and the adopted time are offsets from the monotonic clock, which omits a suspension. The node took its own clock for wrong, and kept the old time until it heard `2f + 1` clocks again.

**Failed attempt:** Commit ce660e99 added the difference of `CLOCK_BOOTTIME` and the monotonic clock to all offsets. No entry was then dated back, but [a wrong duration stopped appends](bug-wrong-suspension-stops-appends.md), so it was reverted.

**Fix:** Each turn compares `CLOCK_BOOTTIME` with the monotonic clock. After a suspension the node discards its peers' clocks, its time and its range, which is its state after a restart. It uses only the fact of a suspension, so a wrong duration changes nothing.
Doing so at every step of the own clock would need no detection, but one wrong clock would then pause its leader.

**Cost:** Two more reads of a clock per turn. A resumed leader proposes nothing until it hears `2f + 1` clocks, for about a second. A hypervisor that stops every clock of its guest leaves a wrong wall clock, which counts as one.

**Test:** `a_suspension_backdates_no_entry`, in the simulator. No real machine was suspended.
