# Damage in preallocated space failed an audit, and the node found nothing

**Found by** an independent model tester of the core, with a simulated bad sector.

**Symptom.** `status --verify` passed, and `audit --data-dir` reported damage at the log's end. A zeroed header of the preallocated next segment did the same.

**Cause.** A reader cannot know that an unreadable page after the last record hides no record. The node knows, but its checks ended at the last committed block.

**Fix.** The check of the last segment also reads the pages after the log's end and the next segment. It zeroes unreadable pages under the appender's lock, and writes a damaged header again.
It leaves the page in which the log ends, because a write there would make lost records look like a torn write.

**Rejected.** Letting the audit pass such pages: on a stopped node they may hide acknowledged entries.

**Cost.** Up to 64 MiB more reads per pass, mostly of unwritten extents.

**Test.** `damage_in_the_preallocated_space_is_repaired`.
