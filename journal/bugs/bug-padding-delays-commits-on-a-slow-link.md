# Padding from faulty peers delays commits after a catch-up

**Found by:** the developers, in the simulator.

**How it showed:** With padding at 80% of a needed node's link of 1 MB/s, commits resumed 4.2 s after the transfer, against a target of 2 s.

**Cause:** A node can discard a packet only after its link has carried it. At lower rates, the padding passed for saturation, because the probe intervals had doubled during the transfer.

**Fix:** Only for the lower rates: [the intervals restart after the transfer](../catch-up.md#padding-during-catch-up).

**Failed attempts:** Restarting them after every transfer left a node behind the live traffic.

**Cost:** The wait at 80% rose from 2.0 to 4.2 s.

**Test:** `catch_up_meets_the_target_with_80_percent_of_padding` is expected to fail.
