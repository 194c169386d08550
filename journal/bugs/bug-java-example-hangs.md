# The Java example hung in the body of a response

**Found by:** an independent model tester of the clients.

**How it showed:** After a simulated power loss of the gateway's machine, it never retried.

**Cause:** `HttpRequest.timeout` ends when the headers arrive.

**Fix:** The timeout covers the whole exchange.

**Cost:** None.

**Test:** `test_the_java_example_repeats_a_request_whose_response_stalls`.
