# A repeat that needed more than one timeout never succeeded

**Found by:** an independent model tester of the clients, without a fault.

**How it showed:** A bank appended 1,600 entries over 250 ms apart, and later repeated the file with 10 new lines at a round trip of 100 ms.
`append --first-sequence 0` exited 3 at entry 593, every time.

**Cause:** A page of receipts ends after 32 certificates, so such a repeat takes round trips per 32 entries. A chain admits at least 256 KiB at once, and
each queued entry had a fixed deadline. The next attempt started at the first entry again.

**Fix:** While a writer has only entries of chains, each page that proves some of them restarts the timeouts of all. The command line and Python's `append_many` use chains.
Other calls keep their deadlines. The inbox issues the new deadline under its lock, so deadlines still never decrease along the queue.

**Rejected:** Limiting the admission window by its count of entries. A dense part of the stream would still admit more than the following sparse part can confirm.

**Not fixed:** The [gateway's bulk requests](bug-gateway-bulk-repeat-never-succeeds.md). A writer also still counts these pages as short, and changes its node after every nine, which costs a handshake.

**Cost:** One pass over the queue per page. A node that proves one entry per timeout can prolong a pinned writer's chain.

**Tests:** `a_chain_continues_a_repeat_for_as_long_as_pages_prove_its_entries`, with simulated delays. `pages_do_not_extend_the_timeout_of_an_append_behind_a_chain` guards the other calls.
