# Reads and large appends failed on a slow client link

**Found by:** an independent model tester of the clients.

**How it showed:** At 5 Mbit/s, every `read` of a full page and every `append` of 10 MB timed out.

**Cause:** A response that was still arriving counted as a silent node, so further copies were requested, and all shared the link.
`append_when_ready` admitted 8 MiB at once, which took longer than their timeout.

**Fix:** The client counts the bytes from each node, and postpones probes while a response arrives. Waiting appends are admitted
up to what the writer has committed in an eighth of the timeout, starting at 256 KiB.

**What failed or was rejected:** Adapting the length of a page would break callers that take a short page for the end of the
ledger. A window that follows the entries' latency would collapse behind a backlog of Python calls, whose deadlines include their
wait.
With a quarter of the timeout, the test failed once in five runs, after the writer had moved to another node.

**Cost:** A faulty node that sends slowly can delay one request per minute by three quarters of the timeout. A new writer needs
five round trips to reach 8 MiB.

**Test:** `a_page_that_is_still_arriving_is_not_requested_from_further_nodes` and
`waiting_for_space_admits_only_what_the_link_carries_within_the_timeout`.
