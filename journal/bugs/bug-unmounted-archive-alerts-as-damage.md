# An unmounted archive alerted as damaged on a node that had stopped archiving

**Found by** an independent model tester of the operators' tools.

**Symptom.** `NuvaleArchiveDamaged` fired although no object was lost.

**Cause.** The [check for an outage](bug-hung-directory-counts-as-copy.md) reads a segment, and counted its absence as the fault `missing`.

**Fix.** If the node's whole prefix is absent, the fault is `unavailable`, as in a start.

**Cost.** One listing per check that finds both segments missing.

Reads had [the same defect](bug-verification-calls-unmounted-archive-damaged.md).

**Test.** `a_node_without_archiving_counts_no_missing_object_in_an_unmounted_archive`.
