# Errors printed the PIN of a misplaced URI

**Found by** an independent review of [the fix for mistyped URIs](bug-errors-printed-the-pin.md).

**Symptom.** An error repeated a URI with its PIN if it was in `NUVALE_CHECKPOINT_FILE` or `NUVALE_LOG_FORMAT`, followed `-- --key=`, or was a file argument with `pin=`, `pin_value=` or `pin-value%3D`.

**Cause.** The check before the argument parser knew one variable and one spelling, and took `--key` for an option after `--` too.

**Fix.** It checks every variable that the parser reads except `NUVALE_KEY`, and everything after `--`. The other spellings count together with `pkcs11:`, because `pin=` alone may be in a search term or a file name.

**Test.** `a_misplaced_uri_is_refused_without_its_pin`.
