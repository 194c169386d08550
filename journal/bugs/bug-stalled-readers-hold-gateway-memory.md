# Stalled readers held 1.5 GB of a gateway's memory

**Found by:** an independent model tester of the gateway, which saw 1.9 GB together with stalled appends.

**How it showed:** 64 callers requested a stream of 60,000 short entries and stopped reading. The gateway grew from 124 MB to 1,552 MB.

**Cause:** It formatted a whole page at once. Each receipt repeats its certificate, so 8,192 short entries are 23 MB of text.

**Fix:** It formats 64 receipts at a time, when the connection can send them.

**Cost:** None measured. The same case now peaks at 372 MB (one run, without stalled appends). A stalled reader still holds the unformatted receipts of one page.

**Test:** `test_a_stalled_reader_does_not_hold_the_text_of_a_page`.
