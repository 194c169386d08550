# A Rust writer that outlived its runtime blamed a healthy node

**Found by:** an independent model tester of the clients.

**How it showed:** After the runtime that ran `open_stream` was dropped, each append on another runtime ended in `NotSent(Timeout)`, which named a node.

**Cause:** The writer spawns its background operations on the runtime that opened it, and took a cancelled one for pending. An entry that waited behind a
chain was dropped with its task, so `on_completion` never received its outcome.

**Fix:** A cancelled operation wakes the writer, which ends all entries with `Error::Shutdown`. Entries behind a chain are rejected in the same way, before a later call gets its turn.
An entry that may be a repeat has an unknown outcome, as after a timeout. The first version of the fix rejected it.

**Rejected:** Ending the writer at the shutdown itself would stop one whose open call needs no runtime.

**Cost:** Such a writer ends at its first hedge. It does not move to the caller's runtime.

**Tests:** `a_writer_that_outlives_its_runtime_reports_the_shutdown` and `an_entry_behind_a_chain_gets_an_outcome_after_the_shutdown`.
