# A repair moved blocks within an archived segment

**Found by** an independent model tester of the newest storage fixes.

**Symptom.** A segment that was archived and still local was damaged together with its pages of two tables. The node repaired all of it, and after the segment's eviction could neither serve nor repair those entries.

**Cause.** Without intact rows, the rebuild chooses the offsets of damaged blocks. The object kept the earlier offsets.

**Fix.** Before it chooses any offset, the rebuild removes each damaged local segment whose object is intact, and derives the rows from the object. If the object is damaged too, it is uploaded again after the repair.

**Cost.** That repair waits while the archive is unreachable.

**Test.** `blocks_whose_rows_are_rebuilt_keep_the_offsets_of_their_object`.
