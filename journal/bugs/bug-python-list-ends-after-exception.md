# Python's `list_receipts` ended early after an exception

**Found by:** an independent model tester of the clients.

**How it showed:** After an `UnavailableError`, the iterator stopped normally at 8,192 of 30,000 receipts.

**Cause:** It was a generator, which any exception ends.

**Fix:** It is an iterator over a native reader, which keeps its position and its page, as that of `read` does.

**Cost:** The result no longer has a generator's `close` and `aclose`.

**Test:** `test_a_list_of_receipts_continues_after_an_exception`.
