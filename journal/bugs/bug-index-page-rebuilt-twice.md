# An index page was rebuilt twice

**Found by** the developers, in a test that failed in 2 of 9 runs on a loaded machine.

**Symptom.** One damaged page counted as two rebuilt pages.

**Cause.** The check of a table file read the page, synced the list of repairs, and only then queued the page, which a rebuild could have replaced meanwhile.

**Fix.** The check skips a page that is queued, and reads it again if any page has been rebuilt since its read.

**Cost.** At most one more read per damaged page.

**Test.** `unreadable_pages_of_the_log_and_the_index_are_repaired_and_counted`, which shows the race only in some runs.
