# A restored node waited for an unreachable archive

**Found by** a model that compared the manual's promises with each other.

**Symptom.** The manual promised that a restored node works while every archive is unreachable. Its start waited until the archive returned.

**Cause.** A backup has no index, and the rebuild replays archived segments.

**Fix.** After one timeout of failed reads, an empty placeholder replaces that part of the log for one run, and its files stay. If it is the last part, an idle
state machine replaces the replica, and the node joins from a snapshot. A thread rebuilds the index once the archive returns, and restarts the node.

**Argument.** Only a node with lost state defers its last part, so J3 already lets it join, and no report or vote depends on that log. It logs and signs nothing
before the join, so deleting the placeholder loses nothing. After the join it is like any joined node with missing history. J3's minimum size comes from the
certificates of the last three local segments. That size matters only for a survivor's report, which the node can give only after its rejoin record has committed (R1),
and by then its log has every earlier commit. No rule that the model covers has changed.

**Rejected.** Ending the log at segment 0, or moving it aside, discards what may be the only copy for a short outage. Letting the node catch up into the placeholder
would delete blocks that it has voted for. Fetching the history from peers meanwhile would need a third copy of it on the disk.

**Cost.** One more restart. An outage longer than the timeout adds a part to the log. The node fetches no history while a replay is deferred.

**Test.** `a_node_restored_from_a_backup_votes_without_the_archive_and_keeps_its_history`, in `crates/cli/tests/processes/archive/outage.rs`.
