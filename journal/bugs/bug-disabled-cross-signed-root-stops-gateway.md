# The gateway refused a complete chain with a disabled cross-signed root

**Found by:** an independent model tester of [the refusal of incomplete chains](bug-ignored-pem-section-has-no-message.md).

**How it showed:** The gateway exited 2 for a file that 0.6.0 served correctly.

**Cause:** A cross-signed root is not self-signed, so it counted as a missing intermediate certificate. The file does not say which roots clients trust.

**Fix:** Only the leaf's own issuer is required. For a higher certificate, a warning names the text that disables it.

**Cost:** A chain that needs a disabled second intermediate certificate starts, with that warning.

**Test:** `test_tls_ignores_trailing_white_space_and_disabled_sections_that_are_not_required`.
