# The gateway disconnects a caller that reads slowly

- **Found by** an independent model tester of clients, as a regression of the response timeout.
- **Symptom.** 5 of 14 callers that read a long list at 1 to 30 KB/s lost their connections. The truncation is detectable.
- **Cause.** The caller's kernel reopens its TCP window only when much of its buffer is free, so the gateway saw a stall. Both its write timeout and
  `TCP_USER_TIMEOUT`, which also runs while a live peer's window is closed, ended the connection.
- **Fix.** Both timeouts are gone. Once a second, each connection samples whether its peer acknowledges queued bytes. After 30 samples without that it is stalled.
  A request that finds no memory, read permit or connection slot closes the stalled holders of that resource, and takes their place. This also covers a vanished
  follower whose response fits into the socket's buffer. Keepalive still ends idle connections of vanished hosts.
- **Rejected.** A timeout that applies only after a refusal gives that first request a 503. Any longer timeout fails for a slower reader.
- **What remains.** At a limit, a slow reader cannot be told from one that has stopped, and can be disconnected. The truncation is detectable.
- **Cost.** One `ioctl` per connection and second.
- **Tests.** `python/tests/gateway/test_slow_reader.py`, and `a_stalled_connection_is_closed_only_for_a_request_that_needs_its_units`.
