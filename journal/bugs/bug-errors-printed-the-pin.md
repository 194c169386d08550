# Errors printed the PIN of a mistyped URI

**Found by:** independent model tests of the clients and of the manual.

**How it showed:** With `;` or `?` before `pin-value`, or with quotes around the URI, the error had the PIN.

**Cause:** Messages repeated `module-path`, `pin-source`, the URI's path, unknown names and a key file's path. A mistake can move the PIN into each.

**Fix:** No message repeats a value of a URI until a token has found the key by it. An attribute inside another's value is refused by name. The command refuses `pin-value=` in any argument but `--key`,
as after an unquoted space, before the argument parser can repeat it.

**Cost:** An error while loading a key no longer shows the URI or the library's path.

**Tests:** `each_mistake_is_named` and `each_unusable_uri_is_named_without_its_pin`.
