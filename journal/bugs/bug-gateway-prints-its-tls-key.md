# The gateway printed a TLS key that had no line breaks

**Found by:** an independent model tester of [the messages for PEM files](bug-ignored-pem-section-has-no-message.md).

**How it showed:** With a key file from `echo $KEY`, the gateway exited 2. Its error had the whole key as a list of numbers.

**Cause:** The parser takes the one line for a `BEGIN` line, and its error contains that line's label.

**Fix:** The gateway replaces both errors that contain a line with fixed messages.

**Cost:** None.

**Test:** `test_the_error_for_a_key_without_line_breaks_omits_the_key`.
