# Python's `list_receipts` lost `close` and `aclose`

- **Found by** an independent model tester of clients.
- **Symptom.** `contextlib.aclosing(client.list_receipts(0))` raised `AttributeError`.
- **Cause.** Native iterators had replaced the generators.
- **Fix.** They have `close` and `aclose`, which release the reader and end the iteration.
- **Cost.** Not measured.
- **Test.** `test_closing_a_list_of_receipts_ends_it` in `python/tests/sdk/test_interrupted_reads.py`.
