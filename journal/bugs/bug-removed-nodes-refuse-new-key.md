# Removed nodes made clients report a valid key as unknown

**Found by:** an independent model tester of the clients.

**How it showed:** Five of seven genesis nodes were replaced and still ran. A member that was added later had only `cluster.toml`, and 38 of its 40 appends exited 1. With 0.5.0, none did.

**Cause:** Since [the fix for lagging nodes](bug-lagging-nodes-refuse-new-key.md), the client asks all voters of its epoch at once. A quorum's refusals arrived before the other two nodes' epoch proofs.

**Fix:** A node that knows of its removal closes such a connection without a refusal. For other nodes, the client asks the remaining voters for epochs once more before it accepts a refusal.

**Cost:** A wrong key is reported up to 1 s later while a voter is silent. It times out if the client is pinned to a removed node, or knows no epoch of which a quorum still votes.
A tester of this fix showed that for a revoked key too. It stays so, because a later epoch can list that key again.

**Test:** `removed_nodes_do_not_refuse_a_key_that_a_later_epoch_may_list` and `the_refusal_of_removed_nodes_does_not_cancel_the_search_for_epochs`.
