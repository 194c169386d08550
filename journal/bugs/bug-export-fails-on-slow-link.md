# A member's export of several streams failed on a slow link

**Found by:** an independent model tester of the clients.

**How it showed:** At 5 Mbit/s, `export` of 8 streams of 1 MB exited 3 with no output. `list` read the same entries in 14 s. From reading, it could also buffer a page of 2 MiB for each of 1,024 streams.

**Cause:** `MemberReader::next_page` requests up to 16 pages at once. They share the link, each has its own timeout, and the first timeout ended the export. Its buffers were limited in entries, not in bytes.

**Fix:** If a concurrent request times out although data was arriving, the reader closes the connections that carry the cancelled responses, and continues with one request at a time. That export now
takes 15 s behind a proxy with that rate. The streams share 32 MiB per page. A longer page is cut, and its average entry sizes the stream's next request.

**What failed or was rejected:** One attempt adapted the concurrency to the duration of the last pages. Its test failed on an invalid proof, with and without the change, because the mock added submissions
beyond `max_streams_per_member` to its tree. That approach also misjudges large pages that follow small ones. Always reading in turn would cost every export a round trip per stream and page.

**Cost:** On a slow link, up to one timeout of transfers is discarded. An outage that starts during a transfer can be reported one timeout later. With over 16 streams of long entries, the cut part of a page is downloaded twice,
and the requests are shorter.

**Tests:** `a_member_reader_succeeds_if_the_link_carries_one_page_within_the_timeout` and `a_member_reader_buffers_a_limited_number_of_bytes_per_stream`.
