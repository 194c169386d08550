# `recovery plan` panicked without a voter's report

**Found by** an independent model tester of the operators' procedures.

**Symptom and cause.** With only a standby node's report, the command passed no survivor to the rebuild, which requires one. It exited with 101.

**Fix.** It refuses with "0 survivors", and exit code 1. The fix costs nothing.

**Test.** `a_plan_does_not_depend_on_a_standby_node_that_has_lost_its_counter`, in `crates/cli/tests/processes/reconfiguration/lost_state.rs`.
