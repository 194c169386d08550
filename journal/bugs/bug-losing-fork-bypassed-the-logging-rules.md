# A block of a losing fork bypassed the logging rules

**Found by:** the developers, from reading.

**How it showed:** A lagging node could log a misdated block of a losing fork. After a restart, that honest node [requested a waiver](bug-honest-waiver-request-misdates-ledger.md). It was not tried on real processes.

**Cause:** The logging rules yielded for every block at or below the certified height.

**Fix:** They yield only for a block that the digests of pending blocks link to the certificate.

**Failed attempts:** None recorded.

**Cost:** None within the fault model, where no committed block breaks the rules.

**Test:** `a_certificate_exempts_only_its_own_chain_from_the_logging_rules`.
