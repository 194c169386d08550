# The token that scraped a gateway could also append

**Found by** the developers, who recorded it as a limit. An independent model tester of the connectors reproduced it.

**Symptom and cause.** The gateway had one token, so Prometheus held a credential that appends and reads payloads.

**Fix.** `--metrics-token-file` names a second token, which admits only `/metrics`. The gateway refuses to start if the two are equal.
Its connections count as unauthenticated at the connection limit, so they cannot lock applications out.

Serving `/metrics` without a token was rejected: it would show a member's volume to everyone who reaches the port.

**Cost.** An existing scrape job keeps working with the main token, and is safe only once it uses the new one.

**Test.** `test_the_metrics_token_admits_only_the_metrics`.
