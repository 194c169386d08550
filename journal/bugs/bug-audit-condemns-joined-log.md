# The audit condemned or refused intact joined logs

**Found by** an independent model tester of backup and audit, and one of durability.

**Symptom.** After a node's second join, its archive was `invalid` in half of the cases. Audited by its prefix, a joined node was
`truncated`. After a repair at the start of its joined part, its directory gave exit 3.

**Cause.** Three mistakes in chaining parts. A joined part continued the first prefix that reached it, even one that had all its
blocks, so 2 GiB of repeats committed nothing. A prefix was opened without its siblings. And a repair logs the lost first blocks
after some of their descendants, so the first record was not the lowest block.

**Fix.** A joined part continues the prefix that ends closest to it. If that reaches further, it is audited whole, and once more
up to the join. A prefix selects every part of its node. Any block of a joined part's first two segments may continue the previous
part.

**Cost.** A history that serves two joined parts is read twice. Blocks that a joined part repeats, up to two segments, are
verified but not compared with their earlier copies.

**Test.** Four tests in `crates/storage/tests/storage/archive/discovery.rs`.
