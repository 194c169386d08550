# An `Idempotency-Key` with an escape, a parameter or a duplicate committed twice

**Found by:** an independent model review of the code against RFC 9651.

**How it showed:** `"a\\b"` in the header and `a\b` in an SDK got two positions. So did `"k"`, `"k";p=1` and `"k", "k"`. The last is what a proxy may make of a duplicated header.

**Cause:** The gateway only removed the outer quotes.

**Fix:** A value with `"`, `,` or `;` must be one string or display string, as the `sfv` crate parses it. Otherwise the answer is 400. That also covers the unquoted `k, k`.
A parameter is refused and not ignored: a sender that numbers its payments by a parameter would lose all equal ones but the first.

**Cost:** An unquoted key with one of those characters now needs quotes, as does an escaped one that is not ASCII. A key with an escape that 0.8.0 has committed is another key now.

**Tests:** `a_key_header_denotes_the_key_that_the_other_interfaces_take`, `an_ambiguous_key_header_is_refused`.
