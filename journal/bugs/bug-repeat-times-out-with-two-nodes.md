# A repeat of committed entries timed out with 2 of 7 nodes

- **Found by** an independent model tester of clients, as a regression of the check against postdated receipts.
- **Symptom.** With 5 nodes killed, 68 of 100 repeated entries were rejected as not sent.
- **Cause.** Each page of receipts waited half of the timeout for confirmations, although the connections were refused.
- **Fix.** The wait ends once each voter has sent a page or had a connection error. Later pages skip the block-time query until one is confirmed.
- **Cost.** A brief connection error of nearly all voters leaves one node's certificate unconfirmed.
- **Silent nodes** refuse no connection, and still cost 5 s per page. After the first such page, a background probe now waits for them, and
  pages skip their confirmation while it has been waiting for 1 s. A flag alone would stay set after the outage, and let one node postdate a page.
  The cost: pages stay unconfirmed until the probe reaches the nodes that have returned.
- **The outcome** was wrong too. A writer with `first_sequence` reported each unsent entry as rejected, although it had not compared it with the
  ledger. Such a timeout is now unknown, until a submission of the writer itself commits. The cost: so is that of a first attempt in an outage.
- **Test.** `python/tests/sdk/test_repeat_in_outage.py` and `a_repeat_that_times_out_is_not_rejected`.
