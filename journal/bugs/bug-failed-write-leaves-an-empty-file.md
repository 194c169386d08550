# A full disk left empty files that blocked a repeated command

**Found by** an independent model tester of the operators' tools.

**Symptom.** After `ENOSPC`, `configuration sign` claimed that the key had signed another plan, and `keygen rotate` refused its own empty key file.

**Cause.** Files that must never be overwritten were created under their final name, and stayed after a failed write.

**Fix.** A failed write or sync removes the file. A temporary name with a hard link would cover a kill too, but the removable media on which
operators sign may have no hard links. The fix costs nothing.

**Test.** `a_rotation_can_be_repeated_after_a_failed_write`, in `crates/cli/tests/processes/reconfiguration/counters.rs`.
