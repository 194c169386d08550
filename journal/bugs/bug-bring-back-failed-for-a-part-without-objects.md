# Leaving an archive failed for a part without objects

**Found by** an independent test of the operators' tools.

**How it showed.** The manual's script that brings everything back exited 1 on a node that had joined, and had not yet uploaded a segment of that part. Repeating it did not help.

**Cause.** A part has its manifest before its first object, and the script entered every manifest's prefix.

**Fix.** It skips a missing prefix if the part has every segment up to its last.

**Rejected.** Skipping every missing prefix would delete the manifests after an incomplete download, or with a wrong `ARCHIVE`.

**Test.** `the_manual_brings_back_every_part_of_a_joined_log`.
