# A hung archive counted as a complete copy during a long round

**Found by** an independent model tester, from reading. The developers reproduced it with four nodes and a paused MinIO.

**Symptom.** With a low `max_bytes_per_second`, a node stayed ready while its archive answered no request.

**Cause.** The [check during a round](bug-archive-errors-unnoticed-in-long-round.md) ignored timeouts, because an upload may fill the link. A rate-limited upload sends nothing until it has 8 MiB.

**Fix.** A timeout is an outage unless a transfer of any part of the log has advanced during that request. The first step of an upload does not count, because it only fills the socket's buffer.

**Cost.** If buffers hide all progress and delay every read beyond `timeout_ms` for a minute, the node is no complete copy meanwhile. Clients' reads time out then too.

**Test.** `an_archive_that_hangs_is_unreachable_during_a_rate_limited_upload`.
