# An interrupt made Python's `read` skip a leaf

**Found by:** an independent model tester of the clients.

**How it showed:** About 70% of the exceptions from a signal handler each lost one leaf.

**Cause:** `__next__` was Python code, so the handler could run between the removal of a leaf and its return.

**Fix:** `__next__` and the coroutine of `__anext__` are native, and run no bytecode after the removal.

**What failed or was rejected:** Putting the leaf back in an `except` clause leaves a gap at the end of the `try` block, and
another within the clause.
A Python `__anext__` that returned the native coroutine crashed CPython 3.11.7, whose `anext(iterator, default)` does not expect it to raise.

**Cost:** None measured.

**Test:** `test_a_signal_handler_that_raises_skips_no_leaf`.
