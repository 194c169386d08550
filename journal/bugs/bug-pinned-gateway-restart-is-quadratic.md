# A restarted pinned gateway took quadratic time for its first response

**Found by:** an independent model tester of the clients' fixes.

**How it showed:** With 8,000 streams, the first append after a restart took 31 s. The first appends to those streams were slow too.

**Cause:** A regression of [saving a gateway's entries](bug-pinned-node-hides-own-entry.md). It wrote every loaded entry again, and listed the
whole directory after each new file.

**Fix:** It starts from the files that exist, and lists the directory only after another process has replaced one of its files.

**Cost:** Two gateways that start one stream can leave a superseded file, which is harmless. Each response still compares all streams in memory.

**Test:** `test_a_restarted_pinned_gateway_writes_only_changed_entries`.
