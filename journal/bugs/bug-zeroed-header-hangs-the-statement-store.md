# A zeroed header put the statement thread into an infinite loop

**Found by** an independent model tester of durability.

**How it showed.** A node started with 12,000 zeroed log bytes and repaired them. Its `statements` thread then used a full core and stored nothing until a restart.

**Cause.** `Ledger::read_header` verified nothing, so zeros decoded as a header of height 0. `link_newly_committed_headers` set its cursor to that height, and
read the same cached header again.

**Fix.** `read_header` returns only a header that matches the digest in the block's index row. The cursor stays below a damaged block until its repair.

**Cost.** One hash per header read, not measured.

**Tests.** `read_header_returns_no_damaged_header` in `crates/storage/tests/storage/damage.rs`. A test on real processes also failed
before the fix and passed after it. It is not kept, because it took 170 s and depended on a time limit.
