# The test of unsigned keyed entries raced its first lookup

**Found by:** a model's review of the tests.

**How it showed:** By reading. The test demanded the signer's error, but its 5 s also covered the handshakes, the first lookup and the opening of the stream. An entry that expires there has an unknown outcome, which is correct.

**Cause:** The test assumed that the entries reach the signer, and ordered them by sleeps.

**Fix:** A signed entry first opens the connections and the stream. The later entries start once the signer has the first one's request. The timeout is 30 s, and each fault has its own test. The demanded outcome is unchanged.

**What failed:** Tokio's paused time cannot force the deadlines, because the client reads the real clock.

**Tests:** `keyed_entries_of_a_failing_key_are_rejected_and_never_commit` and `keyed_entries_of_a_hung_key_are_rejected_and_never_commit`.
