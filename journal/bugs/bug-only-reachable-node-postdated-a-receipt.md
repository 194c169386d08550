# The only reachable node postdated a receipt

**Found by:** the developers, as the limit of [an earlier fix](bug-node-postdates-receipt.md).

**How it showed:** With three of four nodes unreachable, a faulty one returned a receipt that was 8 s late. Any later certificate would have passed.

**Cause:** The client compared certificates only with those of other nodes, and accepted the one that it had if those did not answer.

**Fix:** In format version 3, the client then [follows `prepared`](../../docs/internals/time-rules.md#the-time-of-a-fetched-receipt) from the certified header down to the entry. An anchor on that path is itself certified, so a certificate that is
over 1 s later is refused. The client keeps asking the other nodes until its timeout. A certificate whose own `prepared` lacks the entry needs no request. For the others, `ListPreparedHeaders` returns the path.

| Option | Result |
|---|---|
| Link the headers by `parent` | [Rejected twice](../open-limits-of-times-and-lists.md#the-only-reachable-node-postdates-a-fetched-receipt): hundreds of headers per group, and an outage looks like a late certificate |
| Send the path with every group | About 15 more header reads per group at the peak, by calculation, for a proof that is needed only in an outage |
| **Request the path when the other nodes do not answer** | Chosen. A view's base is no anchor, so the first certificates after an outage pass, and later ones do not |

**Why no true receipt is refused.** An honest node sends the first certificate in its log for a group's last entry, and at most 500 ms after the group's first block, or else that of the first entry.
Each anchor on the path was named by a block that precedes the certificate in that log, so none covers the entry for which it was chosen. An anchor that covers only earlier entries of the group is of the first block's view, and no earlier (B3).
The exception is a path through a signed loss, which no node can send. That request times out until `f + 1` nodes are reachable.

**What a faulty node can still choose:** a certificate up to 1 s after the first anchor on the path. If commits stop before an anchor is named, that is after the outage, even if honest nodes have logged an earlier certificate.

**On real processes,** 4,000 entries were appended while each node and then all were killed, and the configuration changed. Each of the four nodes alone then returned all receipts, in 0.7 to 1.0 s with a debug build.
Nodes without the new request failed at entry 17, so the run needed it. A faulty node was tested only as a mock.

**Cost:** One request per group of entries, only while at most `f` nodes answer. An independent test found that a repeat timed out at a round trip of 300 ms while those were sent in turn, so 32 are now sent at once.
Only its script shows that.

**Tests:** `the_only_reachable_node_cannot_postdate_a_receipt`, three more in that file, and five of the rule in `anchor_check.rs`.
