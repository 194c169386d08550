# A revoked key gets `UNAVAILABLE` on a new gRPC connection

**Found by:** the developers, from reading. Reproduced with grpcio on real processes.

**How it shows:** The list of status codes names `PERMISSION_DENIED` for a revoked key. Only calls on an open connection get it.

**Cause:** The node refuses an unlisted key in the TLS handshake, so it sends no status. The library supplies `UNAVAILABLE`.

**Not changed.** A status would need the node to accept connections of revoked keys, which may be stolen, and docs/reconfiguration.md promises that
it refuses them. docs/integration.md now describes both results.

**Test:** `test_a_revoked_key_fails_its_calls_and_its_next_handshake`.
