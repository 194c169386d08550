# `certificates` wrote the nodes of an old epoch

- **Found by** an independent model tester of the clients.
- **Symptom.** It ignored every change that the local epoch file lacked.
- **Cause.** It asked no node.
- **Fix.** It fetches the epochs first, and warns if it cannot.
- **Cost.** 3 s without a node.
- **Test.** `test_commands_fetch_the_epochs_that_an_empty_epoch_file_lacks`.
