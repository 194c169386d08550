# `recovery export` failed on a node that was restored during an outage of its archive

**Found by** an independent model tester of the storage fixes.

**Symptom.** The node voted, but its export repeated a request to the archive for 60 s and then refused the node, also with `--skip-archive`.

**Cause.** The backup's part has no index until the archive returns. The node defers that replay, and the export did not.

**Fix.** The export defers the replay of the history too. The report lists that part's positions as missing.

**Cost.** The export repeats the request for one timeout of the archive (30 s), so that a brief outage does not omit the part. At first it did so with `--skip-archive` too.
That option now defers the replay after one retry. Each request that gets no response still takes the timeout.

**Failed attempt.** A retry duration of 0 means a running node. The export then took the objects of an unmounted archive for damaged, and refused the survivor.

**Test.** `a_node_restored_from_a_backup_votes_without_the_archive_and_keeps_its_history`.
