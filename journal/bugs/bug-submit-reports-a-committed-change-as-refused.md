# `configuration submit` reported a committed change as refused

**Found by** an independent model tester of the operators' procedures.

**Symptom.** An operator submitted a change of its own key. The change committed, and the command exited with 1: "the key is not registered".

**Cause.** The client polled for the epoch proof with the retired key, and returned that refusal as the refusal of the change.

**Fix.** If the change retires the client's key and the nodes no longer accept it, the outcome is `Error::UnconfirmedChange`, which is
exit code 3. The message says to repeat the command with a key of the new epoch, which then confirms the change. Also, the checks no
longer report "not submitted" when another operator has committed the same record meanwhile.

**Rejected.** Nodes could give a retired key its last epoch proof. That breaks the promise that a revoked key's calls are refused, and
the client could still not see the new epoch commit.

**Cost.** Such a change takes a second command to confirm.

**Test.** `a_change_that_retires_the_submitters_key_is_not_reported_as_refused`, in
`crates/cli/tests/processes/reconfiguration/retirement.rs`.

**See also:** [`submit` failed after a change that removed its pinned node](bug-submit-failed-after-removing-its-pinned-node.md).
