# A partitioned site made clients report a valid key as not registered

**Found by:** an independent model tester of the clients.

**How it showed:** Three of nine nodes lost their peer links, and the operators added or rekeyed a member. A client that tried those three first exited 1, and a gateway answered 403.

**Cause:** A request ended after `max_faulty + 1` refusals. One of those is honest, but an honest node can be behind.

**Fix:** If any known epoch lacks the key, its refusal counts as unavailability. The request continues on other nodes, while the client asks all voters. Only a quorum's refusal ends it.

**Rejected:** Counting a quorum within the request's own retries. Their backoff would make a wrong key time out in a large cluster.

**See also:** [Removed nodes](bug-removed-nodes-refuse-new-key.md).

**Cost:** A client with a wrong key that reaches no quorum times out, with the refusal as the cause.

**Test:** `outdated_nodes_cannot_refuse_a_new_key`.
