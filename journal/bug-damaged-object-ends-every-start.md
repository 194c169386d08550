# One damaged object ended every start of a restored node

**Found by** an independent model tester of backup and audit.

**Symptom.** With one flipped bit in an archived segment, each start that had to rebuild `index/` exited with code 1.

**Cause.** The replay returned the archive's error. A restoration needs the index and the peers, so it runs only after the start.

**Fix.** After a second read has confirmed the damage, and the archive is known not to be an outdated copy, the start records a
loss and ends the log before that segment, as it does after local damage. The blocks that it fetches again go to a new branch, so
other backups keep their objects.

**Cost.** The node fetches and stores everything after that segment again. A node without `[archive]` changes no manifest, and
still exits until that section or the object is back.

**Test.** `a_rebuild_ends_the_log_before_a_damaged_object_and_replaces_no_object`.
