# A killed command left an empty file that blocked its repetition

**Found by** an independent model tester of the operators' tools.

**Symptom.** After SIGKILL at the first write, `keygen rotate` refused its own key file, and `configuration sign` claimed that the key had signed another plan.

**Cause.** `create_file` created the final name before the content. The [earlier fix](bug-failed-write-leaves-an-empty-file.md) covered only writes that return an error.

**Fix.** It writes a temporary file, and renames it without replacing, or else links it. Only a file system with neither call gets the write in place.

**Cost.** A kill can leave an unused `.tmp` file, with the mode of the final file.

**Test.** `a_rotation_can_be_repeated_after_a_kill_at_its_first_write`, whose kill is a SIGXFSZ. Both fallbacks were run once, with errors that strace injected:
the key had the mode 0600, and an existing file stayed unchanged, also if the first check missed it.
