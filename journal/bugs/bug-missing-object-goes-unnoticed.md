# A node with a missing object counted as a complete copy

**Found by** the developers, who had recorded it together with the same defect for local files.

**Symptom.** After the deletion of an archived segment, the node reported no damage, so the checks before a wipe or a removal counted it.

**Cause.** Only a read or the scrubber noticed the loss, and a pass over the archive takes 90 days.

**Fix.** A thread lists the log's prefix and compares it with the manifest. A read confirms each missing object, and the marker shows that the
archive is mounted. A listing within the challenge would exceed its timeout on a large archive, and would not help the check before a wipe.

**Cost.** One request per 1,000 objects and listing, during at most 9% of the time. The delay grows with the archive: at an assumed 100 ms per
request, it is up to 20 minutes for a million objects. An altered object still needs a read or the scrubber.

**Test.** `a_missing_object_counts_without_a_read_or_the_scrubber`.
