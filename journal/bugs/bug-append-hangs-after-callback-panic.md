# After a callback had panicked, a writer's appends never ended

**Found by:** an independent model tester of the clients.

**How it showed:** `append` had no outcome after five timeouts, and `append_tagged` accepted entries that nothing sent.

**Cause:** The event loop dropped the writer's task and left its queue open.

**Fix:** The same as for [any panic of that task](bug-invalid-tls-record-panic.md): it ends every entry, and later ones are
rejected at once.

**Cost:** None.

**Test:** `every_append_ends_after_a_panic_in_the_writer`.
