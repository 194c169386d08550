# An idle `read --follow` printed no checkpoint

**Found by:** an independent model tester of the clients.

**How it showed:** After SIGTERM, it exited 0 with empty output, which `verify` refuses.

**Cause:** The checkpoint came from the last page, and there was none.

**Fix:** The command first reads an empty page, as the gateway does.

**Cost:** One round trip at the start. A signal takes effect only after it.

**Test:** `test_an_idle_follow_command_prints_its_checkpoint`.
