# After an honest restart, a censoring leader was never replaced

**Found by:** an independent test of the consensus core, with a program that speaks the peer protocol in place of one node.

**How it showed:** One node was down, the leader committed only empty blocks, and an honest node restarted. Nothing was appended in 60 s. Four nodes had timed out, and the restarted one never did.

**Cause:** Two rules measured progress differently. The node resumes once no *block* commits (R3), and until then it joined `f + 1` timeouts only while the ledger's *size* grew (V1). Empty blocks satisfied neither.

**Fix:** Both count blocks. Either blocks commit, and the node joins the timeouts, or none does, and it resumes. The other readers of that measure ask the same question, whether a quorum votes without this node: a node that is transferring blocks, the limit of its rate, and its probes.

A second rule had a similar flaw, from reading. A node dropped its offers whenever it was behind, so a leader that withheld blocks from the followers in turn could keep restarting their timers for an omitted batch. Those timers now pause.

**What failed or was rejected:** Counting entries in both rules would let a node resume from an old counter on any ledger that commits no entry for a second, although the others do not need it. Timers that run during a lag would blame the leader for the delay of the node itself.

**Cost:** None measured.

**Test:** `restarted_nodes_help_to_replace_a_leader_that_commits_only_empty_blocks` and `an_offer_outlasts_a_lag_unless_its_batch_has_committed`.
