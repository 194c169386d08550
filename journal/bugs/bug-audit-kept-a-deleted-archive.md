# One failed probe bound an audit to an archive that was being deleted

**Found by:** an independent model tester of [the audit's fallback to the previous archive](bug-audit-missed-a-new-archive.md), which caused it.

**How it showed:** A node's archive moved during an audit, the new one was unavailable for 4 s, and the old one was then deleted. Two audits exited 3, and one called the intact node `damaged`.

**Cause:** The reader chose the fallback once, and never tried the new archive after a failed read.

**Fix:** That fallback was removed.

**Failed attempts:** None recorded.

**Cost:** The removal reopened [the bug that it had fixed](bug-audit-leaves-readable-archive-after-move.md).

**Test:** The removal added none.
