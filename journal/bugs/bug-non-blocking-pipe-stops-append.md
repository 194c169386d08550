# A non-blocking stdin or stdout stopped `append`

- **Found by** an independent model tester of the clients.
- **Symptom.** It exited with `EAGAIN` in the middle of its input.
- **Cause.** The flag belongs to the pipe, which the parent process may share.
- **Fix.** Commands wait for the descriptor with `poll`.
- **Cost.** None.
- **Test.** `test_append_waits_on_non_blocking_pipes`.
