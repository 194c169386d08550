# Evidence files and join snapshots were never scrubbed

**Found by** the developers, from reading.

**Cause.** Only a start read them. By then a damaged evidence file was lost, although the previous process had its content in memory, and both copies of a snapshot could be damaged.

**Fix.** Each pass of the scrubber drops their cached pages, compares them with memory, and writes them again if they differ.

**Cost.** One encoding of each join snapshot per pass.

**Tests.** `the_scrubber_restores_a_damaged_evidence_file` in `crates/storage/tests/storage/directory.rs`, and `the_scrubber_restores_both_copies_of_the_snapshot` in `join.rs` beside it.
