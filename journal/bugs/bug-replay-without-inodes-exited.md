# A replay without free inodes exited

**Found by** an independent test of storage.

**Symptom.** The start failed with `cannot open …/tree-04.table`, instead of waiting for space.

**Cause.** A table file was listed as unsynced although its creation had failed. The next sync could not open it.

**Fix.** It is listed after it is open.

**Cost.** None.

**Tests.** `a_file_whose_creation_has_failed_needs_no_sync`, in which a dangling link simulates the failure.
