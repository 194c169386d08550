# A recovery counted a log whose counter was as old as itself

**Found by:** the developers, from reading.

**How it showed:** A node's log and counter both lacked its last vote, and the other survivor had been down. `recovery export` called the report complete, so a plan could drop an acknowledged entry without the mark of an unproved tail.

**Cause:** The export compared the log only with the counter. A start also compares the counter with `counter.witness`.

**Fix:** A report is unproved if the witness has an epoch or a vote that both the counter and the log lack.

**Rejected:** Treating every counter behind the witness as lost. A crash between the two writes leaves that state, and an intact log would then not count.

**What remains:** An image of the whole machine has an old witness too, and a restored backup has none.

**Test:** `a_log_without_its_last_writes_does_not_count_with_a_counter_that_lacks_them_too`.
