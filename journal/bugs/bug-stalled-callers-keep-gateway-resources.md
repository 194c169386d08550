# Callers that stopped reading or vanished kept the gateway's memory and permits

**Found by:** independent model testers of the connectors and of faults known from other systems.

**How it showed:** Five unread bulk responses made other appends fail with 503, and 64 followers of a host without power kept
every permit for range reads.

**Cause:** The gateway's connections had neither a write timeout nor keepalive.

**Fix:** A write that makes no progress for 30 s ends the connection, as on a node. Keepalive and `TCP_USER_TIMEOUT` end that of a
vanished host after 60 s.

Both timeouts also disconnected slow readers, and [were replaced](bug-gateway-disconnects-steady-reader.md).

**Cost:** A caller that pauses for over 30 s with full buffers gets a truncated response, and must continue after its last
complete line.

**Test:** `an_unread_response_stalls_and_ends_within_a_document` and `test_an_idle_connection_has_a_keepalive_timer`.
