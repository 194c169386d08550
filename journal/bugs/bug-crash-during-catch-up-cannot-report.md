# A node could not report after a crash during catch-up

**Found by** independent model testers of consensus and of durability.

**Symptom.** All nodes were killed while two were catching up. Five of them, with those two, restarted with intact disks and never started a view.

**Cause.** A node that catches up votes for blocks far below those that it logs. It logged a vote's proof only after the enclave's answer. For most of the
catch-up, the durable log was therefore more than 192 heights past the durable vote and lacked its proof.

One stall in a random run had no crash during catch-up. Its logs show two nodes that resumed signing at the end of a long catch-up, within 50 ms before a leader change.
A first vote for a block that had already left memory would explain it, and S7 excludes that too. The counters were not saved, so this is unconfirmed.

**Fix.** Rule S7, with the argument in [bug-hung-enclave-cannot-report.md](bug-hung-enclave-cannot-report.md): such a vote is requested only once its proof is durable.
Every 1,024th queued vote carries its own proof, so a queue that trails the blocks in memory still drains.

For a log of an earlier release, a start reads the vote's chain back from the log, discarded branches included. That alone would be no fix, because
those segments can be in an unreachable archive. It does not find a discarded block that precedes its epoch's first committed block in the log.

**Cost.** While a node is over 64 blocks behind, each request for votes takes one more write of the log, with up to 64 headers.

**Tests.** `long_outages::a_node_reports_after_a_power_loss_during_catch_up` in the simulator, and `vote_chain::the_chain_of_a_committed_or_discarded_vote_is_restored`.
