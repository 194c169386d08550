# A member's export of several streams fails on a slow link

**Found by:** an independent model tester of the clients.

**How it showed:** At 5 Mbit/s, `export` of 8 streams of 1 MB exited 3 with no output. `list` read the same entries in 14 s.

**Cause:** `MemberReader::next_page` requests up to 16 pages at once. They share the link, each has its own timeout, and the first timeout ends the export.

**Fix:** None yet. One attempt adapted the concurrency to the duration of the last pages. Its test failed on an invalid proof, with and without the change.
The mock caused that: the test wrote 8 streams where `max_streams_per_member` is 4, and the mock added the discarded submissions to its tree.
It proved 72 leaves under a certificate of 36, which the client rightly refused.

**Test:** `a_member_reader_requests_only_what_the_link_carries_within_the_timeout`, expected to fail.
