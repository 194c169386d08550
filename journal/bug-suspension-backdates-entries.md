# Entries were dated back after a suspension of three machines

**Found by:** an independent model tester of the core.

**How it showed:** After a simulated suspension of 20 s, all 14 new entries got block times 20 s before their creation, although every wall clock was right.

**Cause:** The peers' clocks and the adopted time are offsets from the monotonic clock, which omits a suspension. The node took its own clock for wrong, and kept the old time until it heard `2f + 1` clocks again.

**Fix:** Each turn compares `CLOCK_BOOTTIME` with the monotonic clock, and adds a suspension to all offsets. Using that clock for the timers was rejected, because the runtime's deadlines are monotonic.

**Cost:** Two more reads of a clock per turn. A hypervisor that stops every clock of its guest leaves a wrong wall clock, which counts as before.

**Test:** `the_time_includes_a_suspension_with_or_without_a_new_median`.
