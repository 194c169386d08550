# A list fails on a link that carries no whole page within the timeout

**Found by:** an independent model tester of the [fix for exports](bug-short-entry-lengthens-export-page.md).

**How it showed:** At 2 Mbit/s, `GET /v1/streams/0/entries?count=6000` of 1 kB entries got 503 or a truncated response. `list` and `read` exited 3 at 1.5 Mbit/s. With `count=500` or at 3 Mbit/s, the request succeeded.

**Cause, from reading:** Only `MemberReader` shortens its pages after a timeout.

**Fix:** After a timeout during which data was arriving, the readers by stream and by position continue with one entry. Each page then has at most four times as many entries as the last, and
as many bytes as arrived in a quarter of the timeout.

A short page can be proved against the client's old checkpoint, and a page's certificate ends a reader's range. So the reader first raises its checkpoint for the whole range, also if it is pinned.

**Cost:** On such a link, each reader discards one timeout of transfers, and a follower two. While the client receives other responses, an outage can be reported one timeout later.

**Tests:** `a_list_shortens_a_page_that_the_link_cannot_carry_within_the_timeout` and `a_read_with_shortened_pages_reaches_the_end_of_the_ledger`, on a simulated link.

**See also:** [A list timed out on a slow link if its stream's last entry was long](bug-list-timed-out-on-long-last-entry.md).
