# A follower with a short timeout stayed on a node that was cut off

**Found by:** an independent model tester of the clients.

**How it showed:** With a timeout of up to 1 s, `read --follow` got neither entries nor an error.

**Cause:** A long poll took 1 s before another node was tried. The timeout came first and recorded nothing, so each repetition
asked the same node.

**Fix:** A long poll takes at most a quarter of the timeout. A node that uses up a whole timeout by itself is tried last by the
next request.

**Cost:** With a timeout below 4 s, an idle follower polls more often.

**Test:** `a_follower_with_a_short_timeout_leaves_a_node_that_is_cut_off`.
