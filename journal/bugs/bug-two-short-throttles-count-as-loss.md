# Two short throttles make an intact object count as lost

**Found by:** an independent model tester of the archive.

**How it showed:** An object got HTTP 503 for 12 s during each of two runs of `status --verify`, and was readable for 65 s between them. The node counted it as damaged, repaired it
from peers and uploaded it again. No data was lost.

**Cause:** The node keeps only the time of an object's first throttled verification, and only a successful verification of that part clears it.

**Fix:** A background task reads the throttled part again after each `timeout_ms`. Any result but a transient fault clears the time.

**Rejected:** Retries can be further apart than the period, so a gap between failures cannot restart it.
If clients' reads cleared it, reads of intact chunks could hide a lost chunk of the same part, and its repair would never start.

**Cost:** One read of up to 4 MiB per throttled object and timeout.

**Test:** `an_object_that_was_readable_between_two_throttled_verifications_is_not_damaged`, with simulated responses. `a_throttled_object_counts_as_lost_only_if_one_part_stays_throttled`
identified a part by counting reads, which the new ones shift. It now uses the read's offset.
