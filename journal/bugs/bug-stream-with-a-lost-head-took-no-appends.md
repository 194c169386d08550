# A stream whose last entry was lost took no appends

**Found by** an independent test of the operators' tools.

**Symptom.** An append exited 3 while the nodes had the damaged block of a signed loss.

**Cause.** A node claimed a stream's head without a proof only for a missing block, and not for a damaged one.

**Fix.** It claims it for both. A client accepts a claim only from `f + 1` nodes, as before.

**Cost.** None.

**Tests.** `a_stream_whose_last_entry_is_damaged_and_lost_takes_appends`.
