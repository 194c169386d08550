# Writes of evidence and of epoch proofs stopped the relay of statements

**Found by:** an independent review, from reading.

**How it showed:** It was not reproduced. A restart after such a write would lose the votes that were only in memory.

**Cause:** The consensus thread wrote both files itself, and it also runs the relay. A full disk blocked the write of a recovery proof, and a hung one both. Evidence on a full disk [did not block it](bug-full-disks-of-evidence-and-counter.md), although the known issues said so.

**Fix:** Evidence has a thread of its own. A recovery proof must be durable before any later output, so the node relays one page to each peer before that write, and receives nothing while it is blocked. On a full disk, [the spool](../vote-spool.md) has the votes too, within the space that it has already.

**Cost:** A crash can precede the write of a proof. The node has sent it to its peers by then, which return it on the next connection.

**Test:** `a_node_whose_evidence_cannot_be_written_keeps_committing`. No test covers the page before a recovery proof.
