# An `Idempotency-Key` with an escape, a parameter or a duplicate committed twice

**Found by:** an independent model review of the code against RFC 9651.

**How it showed:** `"a\\b"` in the header and `a\b` in an SDK got two positions. So did `"k"`, `"k";p=1` and `"k", "k"`. The last is what a proxy may make of a duplicated header.

**Cause:** The gateway only removed the outer quotes.

**Fix:** A quoted value may have no `"` or `\`, and an unquoted one no `"`, `,` or `;`. Otherwise the answer is 400. That also covers the unquoted `k, k`.
A parameter is refused and not ignored: a sender that numbers its payments by a parameter would lose all equal ones but the first.

**Cost:** A key with `,` or `;` needs quotes, one with `\` must have none, and one with `"` needs `/v1/records`.

**Failed attempt.** The first fix decoded the value with the `sfv` crate. An independent test of that fix then sent one request with `"DOMAIN\\order-1"` to a gateway of 0.8.0 and to a new one,
and it committed twice, because 0.8.0 had stored the escape. It also refused `"Müller-1"`, which 0.8.0 accepted and which is unambiguous.

**Tests:** `a_key_header_denotes_the_key_that_the_other_interfaces_take`, `an_ambiguous_key_header_is_refused`.
