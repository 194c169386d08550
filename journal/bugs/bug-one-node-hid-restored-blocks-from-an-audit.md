# One node made an audit skip restored blocks

**Found by** a model reviewer, from reading.

**How it showed.** Other nodes had restored the blocks of a signed loss, and one node answered requests for them with empty pages. The audit reported their entries as lost, and did not verify them.
An honest node's refusal had the same effect while the audit was reading from that node alone, after a slow turn or a bad response.

**Cause.** Any failure within a signed loss skipped the loss, before the audit tried another node.

**Fix.** Unless the client has already asked every node, the audit asks all voters for the next block at once, and continues on each that serves it. It skips the loss once none is left.

**Rejected.** The ordinary round of turns takes one timeout for each node at every true loss, and fails the audit at its end.

**Cost.** Such an audit takes up to one more timeout at each true loss.

**Test.** `one_node_cannot_make_the_audit_skip_the_restored_blocks_of_a_signed_loss`.
