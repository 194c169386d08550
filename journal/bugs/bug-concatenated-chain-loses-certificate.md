# The gateway started without its intermediate certificate

**Found by:** an independent model tester of the [fix for byte order marks](bug-pem-file-with-byte-order-mark.md).

**How it showed:** Clients could not verify a chain whose leaf had no final newline, or whose intermediate followed a space or was in UTF-16.

**Cause:** The parser skips a section whose `BEGIN` does not start a line.

**Fix:** The gateway removes byte order marks and the padding of UTF-16, and starts a line at a `BEGIN` that directly follows an `END` marker.
A section after a space or a comment stays ignored, because it cannot be told from a disabled one.

**What failed:** Starting a line at every `BEGIN` made the gateway refuse files with a commented or indented section, which another tester found.
Trimming each line then activated indented sections, which were ignored before. The third attempt activated those with text only before `BEGIN`, or with non-ASCII spaces.

**Cost:** None.

**Test:** `test_tls_serves_every_certificate_of_a_concatenated_chain`.
