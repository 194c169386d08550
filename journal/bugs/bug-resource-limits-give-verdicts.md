# Clients gave verdicts at the limits of descriptors and threads

- **Found by** the developers, from reading, and by an independent model tester on real processes.
- **Symptom.** `verify` exited 1. Other commands panicked, `append` after its commit, and `read` then hung. After one failed read of the epoch file, Python called valid
  receipts invalid for good. One failed write of that file was never repeated.
- **Cause.** An error without a class had exit code 1. Tokio, Rayon and the progress counter panic without a thread. The epoch file's version counted as loaded before the read.
- **Fix.** A lack of descriptors or threads is exit code 3 and `OSError`. The gateway's `/verify` answers 503 without a thread. Output is formatted on the caller's thread
  if Rayon cannot start. The next poll repeats a read or write of the epoch file that failed with a transient error.
- **What remains.** A gateway without descriptors accepts no connection. A line that exceeds the available memory still exits 1.
  Python does not report a failed write of the epoch file. Tokio's panic message precedes a command's own error.
- **Cost.** A thread per `/verify` request. On a full disk, a client in use logs a warning every 250 ms.
- **Tests.** `python/tests/sdk/test_descriptor_limit.py`.
