# `recovery export` refused a survivor whose keys were rotated

**Found by** an independent model tester of the operators' procedures.

**Symptom.** A node was rekeyed while it was down. With `--enclave-socket`, its export failed and advised `configuration fetch`, which had no effect.

**Cause.** The enclave's key was compared only with the epochs in the log.

**Fix.** If those do not list the key, the newer saved epochs are used. The log's come first, so an export still works after a plan
that retires the key has been installed. The fix costs nothing.

**Test.** `a_survivor_whose_log_precedes_its_new_keys_gives_a_report`, in `crates/cli/tests/processes/reconfiguration/lost_state.rs`.
