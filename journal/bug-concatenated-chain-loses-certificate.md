# The gateway started without its intermediate certificate

**Found by:** an independent model tester of the [fix for byte order marks](bug-pem-file-with-byte-order-mark.md).

**How it showed:** Clients could not verify a chain whose leaf had no final newline, or whose intermediate was indented or in UTF-16.

**Cause:** The parser skips a section whose `BEGIN` does not start a line.

**Fix:** The gateway keeps only the ASCII characters of both PEM files, trims each line, and starts a line at a `BEGIN` that follows an `END`.

**What failed:** Starting a line at every `BEGIN` made the gateway refuse files with a commented or indented section, which another tester found.

**Cost:** None.

**Test:** `test_tls_serves_every_certificate_of_a_concatenated_chain`.
