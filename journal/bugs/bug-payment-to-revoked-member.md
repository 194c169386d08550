# A payment to a revoked member committed

**Found by:** independent tests of the clients and of publicly reported faults.

**How it showed:** A client that had been idle since the revocation committed entries that no recipient could read.

**Cause:** Only the client checked recipients, and it looked for a newer epoch only before a refusal.

**Fix:** Nodes refuse such a submission, and end their calls at a revocation, so that writers learn it before they sign. See [the decision](../append-verdicts.md).

**Cost:** Writers reconnect after a revocation. An entry in flight to that member has an unknown outcome.

**Test:** `an_entry_for_a_recipient_that_is_no_member_is_refused`, `an_idle_writer_appends_nothing_for_a_revoked_recipient`.
