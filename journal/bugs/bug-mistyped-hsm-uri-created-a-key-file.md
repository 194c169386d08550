# A mistyped `pkcs11:` URI created a plain key file

**Found by:** an independent model test of the manual.

**How it showed:** With the quotes that Docker's `--env-file` keeps, `keygen` exited 0 and wrote a secret key to `./'pkcs11:token=…/pin'`. The same value then appended, so nothing showed that the HSM was unused.

**Cause:** Any value that did not start with `pkcs11:` was a path.

**Fix:** A value with `pkcs11:` or an attribute such as `token=` or `module-path=` anywhere, whatever its case and punctuation, is a URI or an error. Removing the quotes instead would have left a wrong scheme,
a missing scheme and a pasted `NUVALE_KEY=` as paths.

**Cost:** A key file whose path has such a part must be renamed.

**Tests:** `a_mistyped_uri_is_no_path` and `each_unusable_uri_is_named_without_its_pin`.
