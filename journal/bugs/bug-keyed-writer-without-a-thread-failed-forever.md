# A keyed writer that could not start its thread failed forever

**Found by:** an independent test of the clients.

**How it showed:** A gateway or a Python client had no free descriptor at its first keyed append. Every later one failed with "the runtime shut down", while the gateway stayed ready.

**Cause:** The writer allocated its thread in its task, after it had been returned. A failure ended that task, and both programs keep their writer.

**Fix:** The thread is allocated when the writer opens, as for a numbered one, so the next call tries again. The error names its cause.

**Test:** `test_a_client_at_the_thread_limit_neither_panics_nor_hangs`.
