# A key lookup waited for a stopped node

**Found by:** an independent test of the core, with restarts.

**How it showed:** All 7 nodes were killed, and 5 restarted. A keyed append that was waiting used its whole timeout in 4 of 4 runs, while a later one took 0.1 s.

**Cause:** A node cannot tell for some seconds after its start whether a key is used. That answer was final, and the lookup was repeated only once no request was pending. One to a stopped node is pending until the timeout.

**Fix:** An answer with unknown keys counts for its other keys, and then as a failed attempt, so that node is asked again. Its next answer replaces it. Restarting the whole lookup on a timer would have dropped the answers of far nodes.

**Test:** `a_silent_node_does_not_keep_a_lookup_from_asking_the_loading_ones_again`.
