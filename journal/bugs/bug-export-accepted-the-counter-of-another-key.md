# An export accepted the counter of another key

**Found by** an independent model reviewer of the recovery, by reading. The process test below reproduces it.

**How it showed.** With another node's counter in its directory, `recovery export` wrote an ordinary report, although the node's enclave refuses to start. Only the counter shows a restored log,
so such a node could count as a complete survivor, and keep its keys. An interrupted `keygen activate` leaves such a counter too.

**Cause.** The export read the counter file without its owner. With `--enclave-socket`, the enclave had already checked it.

**Fix.** The export applies the enclave's own check of the key and the ledger. A counter of version 0.1.0 names neither, and passes as before.

**Cost.** Such a node needs `--ignore-counter`, and new keys. So does one whose enclave key file is damaged.

**Test.** `an_export_refuses_the_counter_of_another_node` in `crates/cli/tests/processes/reconfiguration/counters.rs`.
