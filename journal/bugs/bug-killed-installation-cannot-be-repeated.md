# A killed `install-node` could not be repeated

**Found by** an independent model tester of the operators' tools.

**Symptom.** A kill during the copy of the counter left an empty one, which the enclave could not open. A kill just after it left the source's counter. Each repeat exited 2 with "already installed".

**Cause.** The counter was written under its final name, and the guard tested only that name.

**Fix.** The script syncs a temporary copy and renames it. If the installed counter equals the source's, it continues, and removes the source's.

**Cost.** One more sync. A counter that its enclave has changed is still refused.

**Test.** `test_an_interrupted_installation_can_be_repeated`, which simulates both kills.
