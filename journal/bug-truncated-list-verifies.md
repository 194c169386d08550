# A truncated list of receipts sometimes passed `verify`

**Found by:** an independent model tester of the connectors.

**How it showed:** When the gateway was killed while its readers were slow, about one response in 1,000 ended exactly at the end
of a line.

**Cause:** The gateway held back only the end of each page. A full socket buffer ends a write at any byte.

**Fix:** Each write ends before the last brace of a document and is sent with `MSG_EOR`. The next write starts a new socket
buffer, into which Linux copies nothing or at least 32 bytes, and those reach into the next line. With TLS, each write starts a
record.

No change in the gateway covers a proxy or a caller that stops at a line's end. That copy has the same bytes as a complete list
with a lower `count`, and only the missing last chunk tells them apart.

**What failed or was rejected:** An end marker that `verify` requires would make a sorted or filtered file of valid receipts
invalid, and would break callers that parse each line as a receipt.

**Cost:** One system call and at least one TCP segment per receipt.

**Test:** `an_unread_response_times_out_and_ends_within_a_document`.
