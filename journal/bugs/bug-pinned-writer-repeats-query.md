# A pinned writer repeated a query while its page was arriving

**Found by:** an independent model tester of the clients.

**How it showed:** At 4 Mbit/s, `append --node 0 --first-sequence 0` of 10 MB of committed lines exited 3. Behind another proxy with that rate, it took 152 s and downloaded 76 MB.

**Cause:** The writer took a query for overdue after 250 ms, although its page was arriving. A pinned writer's standby call goes to the same node. Its copy of the page delayed the next one,
and two such copies made the writer close its call and restart the query.

**Fix:** A pinned writer hedges a query only after the node has been silent for a quarter of the timeout, or after a whole timeout. The same repeat takes 20 s and downloads 10 MB.

**Rejected:** Without any hedge, a query would stay on a silent connection forever. A writer that is not pinned still hedges, because a faulty node could otherwise hold it by sending slowly.
It downloads each page twice on that link, and takes 40 s.

**Cost:** A pinned writer repeats a stalled query after 2.75 s instead of 250 ms, at the default timeout.

**Test:** `a_pinned_writer_does_not_repeat_a_query_whose_page_is_arriving`. It counts the queries.
