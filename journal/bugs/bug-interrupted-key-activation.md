# A killed `keygen activate` could not be repeated

**Found by** an independent model tester of the operators' procedures.

**Symptom.** The command was killed after it had renamed the keys. A repeat failed for lack of `enclave.key.next`, and the enclave refused
the old key's counter at every start.

**Cause.** The counter was replaced after the file whose presence shows an unfinished rotation.

**Fix.** The counter comes first, and the enclave key last. If the keys are already active, a repeat changes nothing, unless the counter
belongs to one of the node's retired keys. It then gets lost state and not a fresh counter, because the active key may have signed under
another `--state-dir`. The fix costs nothing.

**Test.** `an_interrupted_activation_can_be_repeated_and_resets_no_counter_in_use`, in `crates/cli/tests/processes/reconfiguration/counters.rs`.
