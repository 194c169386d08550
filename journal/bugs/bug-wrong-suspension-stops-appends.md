# A suspension with a wrong duration stopped appends

**Found by:** an independent model tester of the fix for [suspensions](bug-suspension-backdates-entries.md).

**How it showed:** Two nodes were down, and two resumed from a simulated suspension with clocks an hour ahead. Appends stopped, also after the correction. No release has this regression.

**Cause:** A node added its own measurement to its peers' clocks, and so overrode the median.

**Fix:** That fix was reverted.

**Cost:** The earlier bug was open again, until a fix that uses no duration.

**Test:** None, because the code is removed.
