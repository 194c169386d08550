# The gateway refused a TLS certificate with a byte order mark

**Found by:** an independent model tester of the clients.

**How it showed:** `gateway --tls-certificate` failed with "peer sent no certificates" for a file that was saved as UTF-8 with a byte order mark.

**Cause:** The PEM parser did not recognize the first `BEGIN` line, and skipped that section. The key file had the same defect.

**Fix:** Both files lose every byte order mark before they are parsed. It costs nothing.

**What failed:** Removing only the first mark let a concatenated chain start without its intermediate certificate, which another tester found.

**Test:** `test_tls_serves_a_client_that_verifies_the_certificate`, with the mark and CRLF.
