# A list fails on a link that carries no whole page within the timeout

**Found by:** an independent model tester of the [fix for exports](bug-short-entry-lengthens-export-page.md).

**How it showed:** At 2 Mbit/s, `GET /v1/streams/0/entries?count=6000` of 1 kB entries got 503 or a truncated response. `list` and `read` exited 3 at 1.5 Mbit/s. With `count=500` or at 3 Mbit/s, the request succeeded.

**Cause, from reading:** Only `MemberReader` shortens its pages after a timeout.

**Fix:** None, and none was tried. The readers by stream and by position could use the same fallback.

**Test:** `a_list_shortens_a_page_that_the_link_cannot_carry_within_the_timeout` is expected to fail, on a simulated link.
