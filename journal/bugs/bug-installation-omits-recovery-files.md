# `install-node` omitted the files of a recovery plan

**Found by** a model that read the code.

**Symptom.** A node that was installed from a directory with an installed plan got its proof, but neither its snapshot's ID nor its blocks. So it could not join from that snapshot (J2).

**Cause.** The script copied a fixed list of files, which was older than those two.

**Fix.** It copies them, and only the node's user can read the blocks.

**Cost.** Not measured.

**Test.** `test_installation_includes_the_files_of_a_recovery_plan`.
