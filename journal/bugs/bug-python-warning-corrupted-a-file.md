# Without stderr, Python wrote a warning into the application's file

**Found by:** an independent model tester of [the epoch file's warning](bug-python-omitted-the-epoch-file-warning.md), which caused it.

**How it showed:** A program started with `2>&-`, so its `receipts.jsonl` got descriptor 2. The warning was appended to that file, which then failed `verify`.

**Cause:** The extension duplicated descriptor 2, whatever it was.

**Fix:** A program that has started without stderr gets no warning.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `test_a_process_without_stderr_gets_no_warning_in_its_files`.
