# An object counted as lost although its throttled part had been read since

**Found by** the developers, from reading. Reproduced with a simulated store.

**Symptom.** One verification of an object got HTTP 503 at its first part. A later one read that part, and got 503 at the second. The node at once treated that as a server error, which starts a restoration.

**Cause.** Only a complete verification cleared the time of the first failure.

**Fix.** The node records which part of 4 MiB has failed, and a read of that part clears the record.

**Rejected.** Clearing it after any successful read: each verification starts at the first part, so an object with a lost later part would never count as lost.

**Cost.** None.

**Test.** `a_throttled_object_counts_as_lost_only_if_one_part_stays_throttled` has both cases.
