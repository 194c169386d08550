# The Java example refused two kinds of valid files

**Found by** an independent model tester of the clients.

**How it showed.** It exited 1 for a file with only a byte order mark and an empty line, and for 500 lines of over 32 MiB under a raised `max_entry_bytes`.

**Cause.** It counted the mark as an entry, and limited a request only by its line count.

**Fix.** It copies a leading mark before it counts, and ends a request at 16 MiB. **Cost:** none.

**Tests.** `test_the_java_example_accepts_a_byte_order_mark_without_entries` and `test_the_java_example_keeps_large_entries_below_the_request_limit`.
