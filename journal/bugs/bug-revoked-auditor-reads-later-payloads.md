# A revoked auditor read payloads that were appended after its revocation

**Found by** an independent model tester of the connectors.

**Symptom.** An auditor sent 60 `ReadBlocks` calls over a slow link, and one for the next epoch. 28 s after its revocation, the last
call returned a payload of the new epoch.

**Cause.** A call checked the role at its start. It then waited for the key's share of response memory, whose release the client
controls, and read the ledger as it was by then.

**Fix.** Each read checks the role again after it has read the ledger. A check before the read would leave a race. The committer
publishes a committee before any block of its epoch is readable, so a read that saw such a block also sees the revocation. The node
also refuses a revoked key's unary calls before it buffers their requests. Receipts for entries that committed before the revocation
are still delivered.

**Cost.** One lookup of the key per read.

**Test.** `a_read_that_was_queued_before_a_revocation_returns_no_later_payload`.
