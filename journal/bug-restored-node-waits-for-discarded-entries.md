# A restored node waits for entries that never committed

**Found by** an independent model tester of the protocol's rules.

**Symptom.** A node is restored while its archive is unreachable, from a backup whose last blocks never committed. It stays idle until the ledger has grown by
that many entries, or the archive returns.

**Cause.** The minimum snapshot size of J3 is the highest size in any of the newest headers, committed or not.

**Open.** No fix was attempted, because it changes a rule of the protocol. Release 0.4.0 does not start at all in that situation.

**Test.** `a_deferred_replay_does_not_wait_for_entries_that_never_committed` is expected to fail.
