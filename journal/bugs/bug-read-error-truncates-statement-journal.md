# One failed read erased the statement journal

**Found by** an independent model tester of the core, with a simulated `EIO`.

**Symptom and cause.** A start took a failed read for the journal's end, and truncated the intact file there, without a message. A damaged
record had the same effect on all later ones.

**Fix.** A failed read is repeated. What a start discards is logged, and its readable part is copied to `statements.journal.damaged`. The
later records cannot be applied, because each depends on those before it.

**Cost.** A torn last write also gives that warning and file.

**Test.** `the_records_from_a_damaged_one_on_are_kept_in_a_file`. Only the tester's script covers the repeated read.
