# One changed bit in the counter file got an honest node named

**Found by** the developers, from reading. An independent model tester of durability then reproduced it.

**Symptom.** A node crashed after a vote, and one bit of its newest counter record changed. It then signed a report without that vote,
and `hidden-vote` evidence named it.

**Cause.** A record had one copy, so damage looked like a torn write, and the enclave used the previous counter.

**Fix.** Each write stores the record in two adjacent pages. A signature leaves the enclave only once both are durable, so either page
gives the true counter afterward. The other slot is still untouched, so a torn write leaves the previous counter.

| Rejected | Why |
|---|---|
| An invalid record is lost state | A power loss can tear the write on every node, and nodes with lost state cannot start a view (R3) |
| Two copies in one page | A disk usually loses a whole page |
| Two copies in consecutive writes | A third synchronous write per vote, to cover only simultaneous damage to both pages |

**What remains.** Damage to both pages of the newest slot, and not to the other slot, looked like a torn write until the
[mirror](bug-adjacent-damage-restored-an-old-counter.md). So does damage to the newest record of a file that this release has not yet written.

**Cost.** A write has 8 KiB in place of 4. The format is `nuvcnt03`, whose slots follow the ring of release 0.3.0 so that its blocks stay readable.

**Tests.** `damage_to_any_page_of_a_completed_write_leaves_the_newest_counter` and `a_torn_write_leaves_the_previous_counter`, in
`crates/enclave/tests/counter_file.rs`.
