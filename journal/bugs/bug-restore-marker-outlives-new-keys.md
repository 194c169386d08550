# The file `restored` gave lost state to a recovery's new keys

**Found by** an independent model tester of the operators' tools.

**Symptom.** Three restored nodes were not started before a recovery gave them new keys. The recovered epoch never committed.

**Cause.** The file declares the loss of the old key's state. `keygen activate` left it, so the first start declared that loss for the new key.

**Fix.** `activate` deletes the file if it is older than the next key. With the systemd layout, `--state-dir` names `S-enclave`, which has no data directory, so it looks under `S`.

**Rejected.** Always deleting it, or ignoring it beside a fresh counter, is unsafe: a machine's snapshot can hold a next key or a fresh counter that has signed since.

**Cost.** Not measured.

**Test.** `an_activation_removes_only_a_restore_marker_that_is_older_than_the_next_key` and `an_activation_finds_the_restore_marker_of_the_systemd_layout`.

**See also:** [An export without the counter ignored a declared restore](bug-export-ignored-the-restore-marker.md).
