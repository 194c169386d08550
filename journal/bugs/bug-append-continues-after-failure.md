# `append` committed a later line after it had rejected earlier ones

**Found by:** an independent model tester of the clients.

**How it showed:** After an outage slightly longer than the timeout, the stream had line 2,157 and then line 9,549.

**Cause:** Each entry has its own deadline. The failures freed space for an entry with a new one, before the command had seen
them.

**Fix:** The command and Python's `append_many` append through an `AppendChain`. When the writer drops an entry of a chain without
a commit, it rejects the chain's other entries, present and future.

**What failed or was rejected:** Stopping the input sooner cannot work: entries that are already queued also have later deadlines
than the first.

**Cost:** 16 bytes per queued entry.

**Test:** `a_chain_appends_nothing_after_an_entry_that_timed_out`.

**See also:** [`append` continued after an entry above a lowered limit](bug-append-continued-after-an-oversized-entry.md).
