# The record of a cut-off node lowered block times after a restart

**Found by:** an independent model tester of [the minimum block time](bug-clocks-fall-behind-during-a-change.md).

**How it showed:** A node received a record and was cut off. The other clocks went back by 30 s, 1,000 entries committed, and those nodes restarted. The change then committed, and a complete range went from 20 entries to 30.

**Cause:** The nonce was outdated, and a start restores only the last 192 headers.

**Fix:** None, and none was tried. A start should take the highest time from the time index.

**Cost:** None.

**Test:** None.
