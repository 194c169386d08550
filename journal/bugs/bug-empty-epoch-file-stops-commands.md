# An empty epoch file stopped every command

- **Found by** an independent model tester of the clients.
- **Symptom.** `nuvale epochs > cluster.epochs.json`, which `verify` suggested, left an empty file, and all commands exited 2.
- **Cause.** The shell truncates the file before the command reads it.
- **Fix.** An empty file has no proofs. The hint names `configuration fetch`.
- **Cost.** None.
- **Test.** `test_commands_fetch_the_epochs_that_an_empty_epoch_file_lacks`.
