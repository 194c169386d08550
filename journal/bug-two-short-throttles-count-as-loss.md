# Two short throttles make an intact object count as lost

**Found by:** an independent model tester of the archive.

**How it showed:** An object got HTTP 503 for 12 s during each of two runs of `status --verify`, and was readable for 65 s between them. The node counted it as damaged, repaired it
from peers and uploaded it again. No data was lost.

**Cause:** The node keeps only the time of an object's first throttled verification, and only a successful verification of that part clears it.

**Not fixed.** Two changes were considered, and neither was built. Retries can be further apart than the period, so a gap between failures cannot restart it.
If clients' reads cleared it, reads of intact chunks could hide a lost chunk of the same part, and its repair would never start.

**Test:** `an_object_that_was_readable_between_two_throttled_verifications_is_not_damaged` is expected to fail, with simulated responses.
