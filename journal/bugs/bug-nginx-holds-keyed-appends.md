# The manual's nginx configuration never failed over a keyed append

**Found by:** three independent tests, of the clients, the public interfaces and the manual.

**How it showed:** With one of two gateways paused, half of the `POST /v1/entries` had no response after 70 s, and half of the `POST /v1/records` got 504.

**Cause:** The followers' timeout of one hour applied to every method of `/v1/entries`. And nginx passes a sent `POST` to another server only with `non_idempotent`.

**Fix:** A `POST` goes to a named location with the timeout of 25 s, and is repeated. That is safe, because each append by `POST` needs an idempotency key, and `/verify` changes nothing.

**Cost:** None.

**Test:** `test_the_documented_nginx_passes_keyed_appends_from_a_hung_gateway_to_the_other` runs the manual's configuration in a real nginx.
