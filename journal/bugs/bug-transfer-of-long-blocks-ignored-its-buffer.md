# A transfer of long blocks ignored its buffer

**Found by:** a run of 100 nodes on separate machines, with [a log of each node's traffic](../returning-nodes.md).

**How it showed:** Returning nodes received 250 MB/s and committed almost nothing, and exceeded 1 GiB. Their servers included the leader.

**Cause:** With a third of the nodes down, blocks reach 8 MiB and arrive in fragments. A request counted for its page, not for its block, and a started block always continued. So 34 peers started over a hundred blocks, which shared the link with the one that was needed.
Each step also compared every idle peer with every request. All nodes chose the peers with the lowest IDs, and asked each peer that had refused 20 times a second.

**Fix:** No item starts or continues beyond the buffer, and one of unknown length counts as an average one. The comparison's inputs are computed once per request. Peers are ranked, and one that has refused is asked only in its rank.

**Cost:** With long blocks, 3% to 15% of the carried bytes are copies, in the unit tests' model. It was 1% to 21%.

**Tests:** `long_items_from_many_unequal_peers_fill_the_link_and_fit_in_the_buffer`, `only_the_most_preferred_peers_are_asked_and_they_finish_their_items` and `nodes_that_catch_up_serve_first_and_the_leader_and_the_collector_last`.
