# A removal waited for hours without a message

**Found by** a model that read the code.

**Symptom.** While the nodes read their whole copies, `configuration submit` and `status --verify` printed nothing, far beyond `--timeout`.

**Cause.** The timeout limits a period without progress, and the client did not report progress.

**Fix.** The client logs each node's verified bytes at once and then every 10 s, and the manual of `--timeout` has the exception. A limit on the whole
read was rejected: no large ledger could then remove a node within the longest timeout of 24 hours.

**Cost.** Not measured.

**Test.** `altered_bytes_that_nothing_has_read_permit_no_wipe_and_no_removal` checks the message.
