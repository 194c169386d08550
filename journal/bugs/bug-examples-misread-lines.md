# Four examples committed wrong entries from ordinary files

**Found by:** an independent model tester of the clients.

**How it showed:** They split a line at a CR, committed a file with CR line ends as one entry, or kept a byte order mark.

**Cause:** Each had a splitter of its own.

**Fix:** The Rust examples use `LineReader`, and the Python examples share one function with its rules.

**Cost:** None measured.

**Test:** `test_resume_file_splits_lines` and `test_bulk_transfer_splits_lines_and_prints_every_receipt`.
