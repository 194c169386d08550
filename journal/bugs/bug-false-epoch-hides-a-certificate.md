# A message with a false epoch hid the votes of a certificate

**Found by:** the simulator's random faults, with 7 nodes and seed 1513.

**How it showed:** No honest node stored a committed vote that one of them had received. Such a vote can be half of a proof.

**Cause:** The witness skips a certificate that repeats the peer's last one. A faulty peer first sent it under another epoch, in which its votes were never valid, and then under the right one.

**Fix:** A repetition must also have the same epoch.

**Cost:** None.

**Test:** `a_certificate_under_a_false_epoch_does_not_hide_its_repetition`, and that seed.
