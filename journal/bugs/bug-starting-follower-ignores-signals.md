# `read --follow` ignored signals until its first response

- **Found by** an independent model tester of clients, as a regression of the idle follower's checkpoint.
- **Symptom.** With `--min-size` above the ledger's size, SIGINT and SIGTERM had no effect until `--timeout`.
- **Cause.** The command installed its handlers, and did not poll them during the first read.
- **Fix.** A signal ends that read, with exit code 0 and no output.
- **Cost.** Not measured.
- **Test.** `python/tests/sdk/test_starting_follower_ignores_signals.py`.
