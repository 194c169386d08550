# A failed write at the start disabled the checks of the manifest

**Found by** an independent model tester of [those checks](bug-damaged-manifest-never-repaired.md), from reading.

**Symptom.** A node started on a full disk, and got space later. A copy of its manifest was then damaged, stayed so, and `status --verify` passed.

**Cause.** The checks compare with the bytes of the last successful write. A node without `[archive]`, or the history of a joined one, writes the manifest only at its start.

**Fix.** That write records the expected bytes even if it fails. Any later failed write leaves the earlier bytes, which are those of the manifest in use.

**Cost.** None.

**Test.** `the_manifest_is_checked_after_its_write_has_failed_at_the_start`, in which a directory in place of the temporary file fails the write.
