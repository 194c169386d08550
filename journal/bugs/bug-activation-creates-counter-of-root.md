# `keygen activate` created a counter that the enclave could not open

**Found by** a model that read the code.

**Symptom.** The runbook runs the command as root. After a lost counter, the new one belonged to root, with mode 0600.

**Cause.** The command assumed that it rewrites an existing file.

**Fix.** Before it replaces the keys, it gives the new file and directories to the owner of the directory in which it created them.

**Cost.** Not measured.

**Test.** `a_counter_that_root_creates_belongs_to_the_owner_of_the_state_directory`.
