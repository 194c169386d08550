# Root's umask made the epoch file unreadable for a node

- **Found by** an independent model tester of the operators' tools.
- **Symptom.** After a configuration change, `nuvale status` as root with umask 027 replaced `cluster.epochs.json` with mode 0640. The node's next start exited 2.
- **Cause.** The mode 0644 was passed to `open`, so the umask applied.
- **Fix.** The epoch file and a plan's snapshot file get the mode 0644 before their rename. Neither has a secret. Other files still follow the umask.
- **Cost.** Not measured.
- **Test.** `the_epoch_file_is_readable_by_all_users_whatever_the_umask`.
