# In an outage, Python's `append` took several timeouts and then committed

**Found by:** an independent model tester of the clients.

**How it showed:** With 30,000 concurrent calls and a timeout of 2 s, calls took up to 10 s.

**Cause:** The timeout started after the wait for space, so each 8 MiB of earlier calls added one. Rust's `append_when_ready` had
the same defect.

**Fix:** The timeout of Python's `append` starts at the call. `append_when_ready` and `append_many` exist to pace inputs of any
length, so each commit during their wait restarts it, and in an outage all waiting calls end within one timeout.

**Cost:** A Python `append` behind a backlog of more than one timeout is now rejected as `not_sent`, also on a healthy ledger.

**Test:** `waiting_calls_do_not_take_one_timeout_each_during_an_outage`.

**A second fix:** Rust's `append_when_ready`, and an `append` behind it, still outlasted the timeout while other entries committed. Commits no longer restart their timeouts, so on a healthy ledger too, a call behind
a backlog of more than one timeout is rejected. `commits_do_not_extend_the_timeout_of_a_waiting_call` shows it.

**A third fix:** A writer ends entries in order, so an entry behind a chain's inherited its later deadline. Its caller now gets an unknown outcome at its own deadline, and the entry
stays queued. That costs one allocation per such entry, and the outcome of one that would have committed within a second timeout. `an_append_behind_a_chain_keeps_its_own_deadline` shows it.

**No fix keeps both promises:** A chain keeps the restart, because it must append an input of any length. If the entries before one need more than a timeout, that one either fails or outlasts it.
Without the restart, [long repeats never succeed](bug-slow-repeat-never-ends.md), and the second of two concurrent inputs fails if the first takes a timeout.
A chain still ends within one timeout of the writer's last progress. `known_issue_a_waiting_chain_ends_within_its_timeout` is expected to fail.
