# A leftover `--restored` stopped the ledger at a restart of all nodes

- **Found by** the developers, and reproduced on real processes.
- **Symptom.** The restore procedure put `--restored` into the unit's `environment`, and relied on the operator to delete it. With the flag left on more than `n - quorum`
  nodes, a restart of all nodes left no quorum with state, and only a disaster recovery helped.
- **Cause.** A declaration about one start was stored as a setting for all starts.
- **Fix.** The procedure creates the file `restored` in the data directory. The node deletes it after the enclave has recorded the loss durably, so a crash
  before that repeats the declaration. `recovery export` treats the file as a restored counter.
- **Rejected.** The node cannot ignore a repeated `--restored`: a machine snapshot also restores any record that the flag was used. The unit cannot delete the
  setting, because it does not know when the enclave has recorded the loss.
- **Cost.** Not measured.
- **Test.** `a_restore_marker_applies_to_one_start`.
