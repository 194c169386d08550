# A slow machine turned two expected failures into unexpected passes

**Found by** an independent review of the tests, from reading. Neither had failed yet.

**Cause.** Both took the expiry of a real timer for the correct behavior.

| Test | What a stall did | Fix |
|---|---|---|
| `a_lagging_node_refuses_the_connection_of_a_removed_node` | A catch-up of over 30 s counted as a refused connection | It waits for the catch-up, as other tests wait for a log line |
| `known_issue_a_waiting_chain_ends_within_its_timeout` | A stall of 2 s expired the chain, which looked like the missing deadline | The verdict is the last entry's result, and the timeout is 20 s. The entries need 1.2 timeouts by construction |
