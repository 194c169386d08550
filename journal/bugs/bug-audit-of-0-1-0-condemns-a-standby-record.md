# The audit of 0.1.0 calls a ledger with a standby node invalid

**Found by:** the developers, from reading.

**How it showed:** It reports "is not a voting node of this epoch" for an intact ledger.

**Cause:** Since 0.2.0, the start of a standby node commits a record that 0.1.0 accepts only from a voter.

**Fix:** Later audits accept it. The changelog's upgrade steps give auditors a later release first.

**Failed attempts:** None recorded.

**Cost:** Auditors must upgrade before a standby node starts.

**Test:** `a_previous_release_checks_recorded_at_and_accepts_standby_records_unless_it_is_the_first`.
