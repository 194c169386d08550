# After an unproved tail, a wipe refused every node that had joined or archived

**Found by:** an independent test of the operators' tools.

**How it showed:** `nuvale wipe` reported that it could not read the records of `log/0.manifest` or `log/join.snapshot`, also on nodes that had started empty after the recovery.

**Cause:** [The scan of every file in `log/`](bug-wipe-erased-unscanned-segments.md) took the node's own metadata for unknown files.

**Fix:** It skips manifests, snapshots and signed losses by their extensions, so a damaged one prevents no wipe either.

**Test:** `a_node_that_has_joined_after_an_unproved_tail_is_wiped`.
