# A truncated list of receipts sometimes passed `verify`

**Found by:** an independent model tester of the connectors.

**How it showed:** When the gateway was killed while its readers were slow, about one response in 1,000 ended exactly at the end
of a line.

**Cause:** The gateway held back only the end of each page. A full socket buffer ends a write at any byte.

**Fix:** Each write ends before the last brace of a document and is sent with `MSG_EOR`. The next write starts a new socket
buffer, into which Linux copies nothing or at least 32 bytes, and those reach into the next line. With TLS, each write starts a
record.

That left a proxy or a caller that stops at a line's end. Its copy had the same bytes as a complete list with a lower `count`. So a list now has
[markers](../../docs/reference/formats.md#lists) of white space in its first and last line, and `verify`, `/verify` and Python's `verify_lines` refuse a start without its end.
Files without markers verify as before. `audit --receipts` ignores the markers, because it needs only valid receipts.

**What failed or was rejected:** A header or trailer line breaks every caller that parses each line as a receipt. A new field makes receipts invalid for
earlier releases, which refuse unknown fields. An end marker alone cannot tell a truncated list from a file of an earlier release.

**Cost:** One system call and at least one TCP segment per receipt. A selection with a list's first two receipts has the bytes of a truncated list, so it
fails `verify` until its leading white space is removed. No format avoids that while every line is a receipt.

**A regression:** An independent model tester of this fix found that the first receipt of each bulk response failed alone, as did files in which a later response or
a source without markers completed a list. A receipt must prove its entry to anyone, and a list that a proxy truncates after exactly one receipt has the same bytes,
so that one truncation passes again. The verifier now follows every open list to the end of the file. The advice to continue after the last line was wrong for `/entries`,
whose leaves need their page's checkpoint.

**Tests:** `an_unread_response_stalls_and_ends_within_a_document`, and in `python/tests/gateway/test_http.py` `test_no_prefix_of_a_list_verifies` and
`test_a_truncated_list_verifies_only_with_its_rest`.

**A remainder:** The next tester found that receipts 0, 5 and 6 of a list still failed: the first was carried over the gap, and the other two then
confirmed it as a list. Only a confirmed list now continues over a gap. The cost is that a truncated list passes if a time range excludes the entry directly
after its first receipt, because it has the bytes of that selection. `test_a_truncated_list_verifies_only_with_its_rest` has the case.

**No fix is possible for the rest.** Callers parse every line as a receipt, and a receipt must verify alone. A list that is truncated after its first line is
byte for byte that receipt, so any verifier gives both one verdict. `test_verify_tells_a_truncated_list_from_selected_receipts` is expected to fail for one line, and for a selection of two.
