# Python did not warn that it could not save the epochs

**Found by:** an independent model tester of the clients.

**How it showed:** With a read-only or full directory, nothing was printed, and the next process rejected a valid receipt of the new epoch.

**Cause:** The Rust SDK warns through `tracing`, and the extension had no subscriber.

**Fix:** The extension prints those warnings on stderr. It does not use `logging`, because no Rust thread may run Python code. Consecutive failures warn once.

**See also:** [Without stderr, Python wrote a warning into the application's file](bug-python-warning-corrupted-a-file.md).

**Cost:** The wheel includes `tracing-subscriber`.

**Test:** `test_a_failed_save_of_the_epochs_warns_once`.
