# Wiped nodes dated a receipt after an outage

**Found by:** a review of [the argument](../open-limits-of-times-and-lists.md#a-fetched-receipt-is-dated-after-an-outage) that no design avoids it.

**How it showed:** All four nodes were killed 100 ms after an append, and then wiped in turn. After the third wipe, `list` dated the entry 5.6 s late. With the fix it kept its time, also when a node of 0.8.0 caught up from the others.

**Cause:** No block carries the certificate of the last entries before an outage, so only a record in each log has it. The fetch of the history copied those records. Catch-up did not: a page had only the server's newest certificate,
and the recipient logged only its own newest.

**Fix:** A page for catch-up has the logged certificates too, in the field that it already had, and the recipient logs each that no block carries. Of two certificates for one height it keeps the earlier. Release 0.8.0 accepts such pages, and sends none.

| Option | Result |
|---|---|
| Send every record | At a low rate each block has one, and catch-up verifies them on the consensus thread: up to 256 certificates per page. Not built |
| **Send the last of each fixed period of 250 ms** | Chosen. At most four per second of the ledger, and a copy of a copy loses no more |
| Ask `f + 1` peers wherever the times show an outage | It would also cover a server that withholds the certificate. The log needs it before the next block, so catch-up would wait for those peers at each past outage, while a quorum may wait for this node. Not built |

**Wrong guesses:** The first test had one entry, and passed without the recipient's half of the fix, because a node logs the first eight certificates of any burst. The test of what remains first had a server that missed the certificate. It passed, probably because that node got the certificate from its peers when they restarted.

**What remains:** A server that is faulty, runs 0.8.0 or has a damaged record omits it. So can two servers whose logs have the record on different sides of a page's end. `known_issue_a_wiped_node_gets_a_certificate_that_its_server_withholds` shows the first.

**Cost:** A server reads the records after each page's last block. Not timed.

**Test:** `an_entry_from_before_an_outage_keeps_its_certificate_if_all_nodes_are_wiped_in_turn`.
