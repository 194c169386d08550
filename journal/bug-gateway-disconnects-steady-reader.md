# The gateway disconnects a caller that reads slowly (open)

- **Found by** an independent model tester of clients, as a regression of the response timeout.
- **Symptom.** 5 of 14 callers that read a long list at 1 to 30 KB/s lost their connections. The truncation is detectable.
- **Cause,** from reading. The caller's kernel reopens its TCP window only when much of its buffer is free, so the gateway sees a stall.
- **Not fixed.** Without the timeout, stalled callers block all others, which is worse. Applying it only while other requests wait for memory
  or permits has not been tried, and `TCP_USER_TIMEOUT` would need the same condition.
- **Test.** `python/tests/known_issues/test_gateway_disconnects_steady_reader.py`, an expected failure.
