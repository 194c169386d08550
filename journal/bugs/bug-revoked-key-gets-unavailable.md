# A revoked key gets `UNAVAILABLE` on a new gRPC connection

**Found by:** the developers, from reading. Reproduced with grpcio on real processes.

**How it shows:** The list of status codes names `PERMISSION_DENIED` for a revoked key. Only calls on an open connection get it.

**Cause:** The node refuses an unlisted key in the TLS handshake, so it sends no status. The library supplies `UNAVAILABLE`.

**Fix:** If a client offers no framed protocol, the client key of any earlier epoch passes the handshake. The node answers its calls with `PERMISSION_DENIED` and closes the connection.
A revoked key may be stolen, so that connection reaches no method and no client budget. It counts as a handshake, which ends after 5 s and which a new connection can replace.

**Cost:** The holder of a revoked key can send data to the HTTP/2 parser. An unlisted key costs one lookup per epoch.

**Test:** `test_a_revoked_key_gets_permission_denied_on_open_and_new_connections`.
