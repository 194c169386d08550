# A downgrade overwrote the counter

**Found by** the developers, from reading. An independent model tester of the operators' procedures then reproduced it.

**Symptom.** After a forbidden downgrade of all nodes to 0.2.0, nothing committed. After the next upgrade, some counters were older than their signatures.

**Cause.** The earlier release found no record of its format, and wrote lost state into one slot with a low write count. The later release then
preferred the other slot.

**Fix.** The slots that earlier releases read hold a guard record of a foreign key, so 0.2.0 and 0.3.0 exit before they write. Release 0.1.0 checks
no key, and finds lost state in the guard. A conversion copies the counter unchanged, so a file whose formats disagree has been written by an
earlier release. It counts as lost state, whether 0.3.0 or this release had converted it.

**Cost.** Three more writes, once. A downgrade of all nodes to 0.1.0 still ends with lost state on all of them.

**Tests.** `a_counter_that_an_earlier_release_has_overwritten_is_lost_state` in `crates/enclave/tests/attachments.rs`, and with the
earlier executables `an_earlier_enclave_refuses_the_counter_and_leaves_it_unchanged`.
