# Clients gave verdicts at the limits of descriptors and threads

- **Found by** the developers, from reading, and by an independent model tester on real processes.
- **Symptom.** `verify` exited 1. Other commands panicked, `append` after its commit, and `read` then hung. After one failed read of the epoch file, Python called valid
  receipts invalid for good. One failed write of that file was never repeated.
- **Cause.** An error without a class had exit code 1. Tokio, Rayon and the progress counter panic without a thread. The epoch file's version counted as loaded before the read.
- **Fix.** A lack of descriptors or threads is exit code 3 and `OSError`. The gateway's `/verify` answers 503 without a thread. Output is formatted on the caller's thread
  if Rayon cannot start. The next poll repeats a read or write of the epoch file that failed with a transient error.
- **What remains.** A gateway without descriptors accepts no connection.
  Python does not report a failed write of the epoch file. Tokio's panic message precedes a command's own error.
- **Cost.** A thread per `/verify` request. On a full disk, a client in use logs a warning every 250 ms.
- **Tests.** `python/tests/sdk/test_descriptor_limit.py`.

## Long documents

- **Symptom.** `verify` exited 1 for a line above the available memory or above 256 MiB. A pretty-printed document was cut off at either, and reported as invalid JSON,
  also by Python and the gateway.
- **Fix.** Both are errors of the reader. A lack of memory is exit code 3, `MemoryError` and 503, and the limit is exit code 2 and `OSError`.
- **Test.** `an_endless_document_is_an_error_and_no_verdict`. It replaces a test that expected exit code 1.
