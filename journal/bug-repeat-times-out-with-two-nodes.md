# A repeat of committed entries timed out with 2 of 7 nodes

- **Found by** an independent model tester of clients, as a regression of the check against postdated receipts.
- **Symptom.** With 5 nodes killed, 68 of 100 repeated entries were rejected as not sent.
- **Cause.** Each page of receipts waited half of the timeout for confirmations, although the connections were refused.
- **Fix.** The wait ends once each voter has sent a page or had a connection error. Later pages skip the block-time query until one is confirmed.
- **Cost.** A brief connection error of nearly all voters leaves one node's certificate unconfirmed.
- **Still open.** Nodes that are silent, and refuse no connection, cost up to 5 s per page.
- **Test.** `python/tests/known_issues/test_repeat_times_out_with_two_nodes.py`: it passes with SIGKILL, and fails with SIGSTOP.
