# A clock that was corrected during a restart still counted as ahead

**Found by** an independent model tester of the core.

**Symptom.** Two nodes started a day ahead, and were stopped, corrected and started again. Two other clocks were a day ahead within the next 8 s.
Blocks were then dated a day ahead, although never more than two clocks were wrong.

**Cause.** A node takes the highest of a peer's last 8 clock samples, and dropped them only if the announced offset changed. That offset is relative to
the peer's clock at its start, so it was 0 in both runs.

**Fix.** The first announcement after a connection begins or ends replaces them.

**Rejected.** Dropping expired samples too: a node that resumes from a pause would then take delayed announcements for slow clocks.

**Cost.** If that announcement is delayed, the peer's clock looks slow until the next one. B1 bounds that at 2 s.

**Test.** `a_clock_that_was_corrected_during_a_restart_no_longer_counts_as_ahead`.
