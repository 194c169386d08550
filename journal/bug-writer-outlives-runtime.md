# A Rust writer that outlives its runtime blames a healthy node

**Found by:** an independent model tester of the clients.

**How it showed:** After the runtime that ran `open_stream` was dropped, each append on another runtime ended in `NotSent(Timeout)`. It should commit or report `Error::Shutdown`.

**Cause:** The writer spawns its background operations on the runtime that opened it. `Operation::take_result` treats the closed channel of a cancelled one as pending.

**Fix:** None yet. The crate's documentation states the dependency.

**Test:** `a_writer_that_outlives_its_runtime_commits_or_reports_the_shutdown`, expected to fail.
