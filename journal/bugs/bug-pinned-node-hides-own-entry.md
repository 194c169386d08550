# A pinned node hid the member's own entry behind its hash

**Found by:** recorded by the developers, and reproduced by an independent model tester of the clients.

**How it showed:** `append`, then `read --node 0` from a faulty node, exited 0 without the payload. An SDK client noticed the lie only for its
last 65,536 submissions.

**Cause:** The client remembered positions, in memory and up to a limit.

**Fix:** It remembers one entry per stream: the newest that it has appended or read. Sequence numbers have no gaps, so wherever a bare hash
lies between two known entries whose numbers are not adjacent, the client fetches one between them, with its proof. `append` saves the
newest entry of its stream beside the checkpoint file.

**Rejected:** Keeping every acknowledged range takes 16 bytes per submission without a bound, and covers no earlier entry.

**What no fix reaches:** Entries after the newest known one of their stream. Take two ledgers that differ only in whose entries the hidden
leaves are. Leaf hashes are salted, and no certificate commits to the heads of streams, so the faulty node's answers about the first ledger
cannot be told from an honest node's about the second. Only another node can tell, and a pinned client asks none for its reads.

**Cost:** A pinned member's page with bare hashes takes about one more request per stream that continues after it, and the first page a
search. Those requests can need the archive. `append` flushes one more directory per group of receipts.

**Test:** `a_pinned_node_cannot_hide_an_entry_that_precedes_a_known_one`, `append_saves_its_newest_entry_for_pinned_reads`. The part that
remains: `a_pinned_node_cannot_hide_the_newest_entry_of_another_process`, which is expected to fail.

## Reads by stream, and gateways

An independent model reviewer found that only reads by position used the known entries. A pinned node could still answer that an acknowledged
entry or its stream is absent. An empty page, a head or a list of streams that contradicts a known entry now fails verification. A pinned gateway
also saves its newest entries, with one rename before each response and a flush every second. A time range still rests on the node's word.

The tests are `a_pinned_node_cannot_omit_an_acknowledged_entry_from_reads_by_stream` and `test_a_pinned_gateway_saves_its_newest_entry`.
