# A pipeline that paused for one timeout got rejections from a healthy ledger

**Found by:** an independent model tester that tried to break the clients' fixes.

**How it showed:** 753 of 3,000 calls of `append_when_ready` failed after their task had awaited something else for 11 s. No
release had this.

**Cause:** [The timeout of the wait](bug-wait-for-space-exceeds-timeout.md) kept running while the call with the turn was not
polled.

**Fix:** A call that is polled over a quarter of the timeout late restarts it.

**Cost:** Four timers per timeout and waiting call.

**Test:** `a_waiting_call_does_not_time_out_while_it_is_not_polled`.
