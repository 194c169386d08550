# A killed gateway forgot an append from before its ledger's first record

- **Found by** an independent model tester of clients.
- **Symptom.** A suspended process held the checkpoint file's lock before the first save. A gateway that was killed within 1 s of an append
  then served a read without that append from a partitioned, pinned node.
- **Cause.** Recent files are loaded only if the checkpoint file has a record of the ledger.
- **Fix.** Until that record exists, the gateway also saves each certificate as a pending first record. Always loading the recent files was
  rejected: deleting the checkpoint file must forget them.
- **Cost.** In that state, each new certificate waits for the disk.
- **Test.** `python/tests/gateway/test_recent_file_ignored_before_first_record.py`.
