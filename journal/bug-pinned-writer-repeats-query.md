# A pinned writer repeats a query while its page is arriving

**Found by:** an independent model tester of the clients.

**How it showed:** At 4 Mbit/s, `append --node 0 --first-sequence 0` of 10 MB of committed lines exited 3. It succeeded without `--node`.

**Cause:** `send_hedge` treats a query as overdue although its page is arriving. A pinned writer's standby call goes to the same node, and the copies delay the next page.

**Fix:** None yet.

**Test:** `a_pinned_writer_does_not_repeat_a_query_whose_page_is_arriving`, expected to fail. It counts the queries for one page, and does not reproduce the timeout.
