# The gateway started without its intermediate certificate

**Found by:** an independent model tester of the [fix for byte order marks](bug-pem-file-with-byte-order-mark.md).

**How it showed:** Clients could not verify a chain whose leaf had no final newline, or whose intermediate followed a space or was in UTF-16.

**Cause:** The parser skips a section whose `BEGIN` does not start a line.

**Fix:** The gateway keeps only the ASCII characters of both PEM files, and starts a line at each `BEGIN` whose `END` starts one. Commented and indented sections stay ignored.

**What failed:** Starting a line at every `BEGIN` made the gateway refuse files with a commented or indented section, which another tester found.
Trimming each line then activated indented sections, which were ignored before. The third attempt activated those with `#` only before `BEGIN`, or with no-break spaces.

**Cost:** None.

**Test:** `test_tls_serves_every_certificate_of_a_concatenated_chain`.
