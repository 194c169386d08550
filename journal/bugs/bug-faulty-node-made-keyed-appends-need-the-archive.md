# A faulty node made a new keyed writer need the archive

**Found by:** an independent test of the clients.

**How it showed:** One node stated an empty keyed stream. While the archive was unreachable, a new process could append no key.

**Cause:** The writer took the lowest stated length, signed on it, and needed the archived first entry to prove its conflict.

**Fix:** If the nodes disagree, a quorum states a new writer's head. A writer that has been idle can still be sent back to its own last entry, which is a known issue.

**Cost:** A quorum read, when a commit or a faulty node makes a writer's first answers differ.

**Tests:** `a_node_that_states_an_empty_stream_makes_no_new_writer_read_an_old_entry`. `a_node_that_states_an_old_head_makes_no_idle_writer_read_an_old_entry` is expected to fail.
