# An unreadable file selected a default

**Found by** an independent model tester that reviewed the design.

**Symptom.** After an I/O error on `state-directory.txt`, a node started on a second, empty counter and log. After one on `node.toml`, it
started with the default settings, and so without its archive.

**Cause.** Both files are optional, and every error counted as absence.

**Fix.** Only "not found" for the name itself means absence, so a dangling symbolic link is an error too. The same check now covers the next keys
of a rotation and the snapshot of a recovery plan.

**Cost.** Such a start exits with code 2, and names the file.

**Test.** `an_unreadable_optional_file_selects_no_default`, in `crates/cli/tests/processes/identity.rs`.
