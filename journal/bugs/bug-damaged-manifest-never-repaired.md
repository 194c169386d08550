# A damaged manifest was not repaired while the node ran

**Found by** an independent model tester of the operator's tools.

**Symptom.** After one bit of `log/archive.manifest` changed on a joined node, its new backups failed their audit. With the second copy damaged too, `status --verify` passed, and the next start failed.

**Cause.** Only a start of the archiver or a change wrote the copies. The manifest of a complete history never changes, and a node without `[archive]` has no archiver.

**Fix.** Every node writes its manifests at start and keeps those bytes. The repairer compares the three copies with them every 10 s, and so does a verification. One lock orders that with the archiver's writes.

**Rejected.** Falling back to `log/0.manifest`: in a backup it can list segments and tables that are newer than the backup's log.

**Cost.** Three small reads per part of the log every 10 s.

**Test.** `damaged_copies_of_the_manifest_are_written_again`.
