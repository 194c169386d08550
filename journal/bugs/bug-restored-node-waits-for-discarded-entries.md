# A restored node waits for entries that never committed

**Found by** an independent model tester of the protocol's rules.

**Symptom.** A node is restored while its archive is unreachable, from a backup whose last blocks never committed. It stays idle until the ledger has grown by
that many entries, or the archive returns.

**Cause.** The minimum snapshot size of J3 is the highest size in any of the newest headers, committed or not.

**Fix.** The minimum is the highest `prepared` size in the certificates of those segments. A certificate of either path commits that block (S4), so the ledger has reached it.

**Argument.** The minimum can now be a few blocks below the log's committed tip. [No vote or report depends on it](bug-restored-node-waits-for-the-archive.md): the node has lost state, so
it signs only after its rejoin record has committed, and its log then has every earlier commit. Release 0.4.0 does not start at all in that situation.

A model reviewer also saw that a placeholder turned off the scrubber, although the last part of the history scrubs all earlier ones. It now keeps the configured rate there.

**Cost.** Not measured.

**Tests.** `a_deferred_replay_does_not_wait_for_entries_that_never_committed` and `a_placeholder_in_the_history_has_the_scrubber_of_the_history`.
