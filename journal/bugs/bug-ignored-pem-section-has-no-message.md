# The gateway did not say that it had ignored a PEM section

**Found by:** an independent model tester of [concatenated chains](bug-concatenated-chain-loses-certificate.md).

**How it showed:** With a space before the intermediate's `BEGIN`, the gateway started, and clients could not verify it. With a tab after a `BEGIN` line, it exited 2 and printed that line as numbers.

**Cause:** The parser skips a section whose `BEGIN` does not start a line, and allows only spaces after the marker.

**Fix:** Trailing white space is removed. Text before `BEGIN` is ambiguous and still disables a section, because every attempt to accept it had activated disabled ones.
The gateway exits 2 and names that text if the section is the leaf's missing intermediate certificate, or if the key or the leaf is unusable.

**Cost:** A file that disables its leaf's intermediate certificate on purpose must lose that section. The gateway depends directly on `rustls-webpki`, which it already linked.

**Test:** `test_tls_names_the_text_that_disables_a_required_section` and `test_tls_ignores_trailing_white_space_and_disabled_sections_that_are_not_required`.
