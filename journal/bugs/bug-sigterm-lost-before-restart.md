# SIGTERM was lost while a node executed itself again

**Found by** an independent model tester, who compared the code with the documentation of its libraries.

**Symptom.** A joining node got `SIGTERM` just after it had adopted a snapshot. It restarted and became ready.

**Cause.** Tokio's signal handler stays installed after its runtime has ended. It consumed each signal between the last check and the `exec`.

**Fix.** Two more handlers record the signal, and exit at once if a restart is decided. The node sets that decision before it reads the
record, so one of the two sees each signal. `signal-hook` provides them without unsafe code.

**Cost.** One dependency.

**Test.** `sigterm_ends_a_node_that_is_about_to_restart_from_its_snapshot`.
