# The Python example reported success with a hole in its receipts

**Found by** an independent model tester of the clients, from reading.

**How it showed.** With a page of `receipts.jsonl` zeroed, which simulates a power loss, `resume_file.py` printed "every instruction has a receipt", and the file failed `verify`. The ledger was right.

**Cause.** The example counted every line with a line end as a receipt.

**Fix.** It truncates the file at the first line with a NUL byte too. The repeated instructions get their original positions. **Cost:** none.

**Test.** `test_python_bank_replaces_receipts_in_unwritten_pages`.
