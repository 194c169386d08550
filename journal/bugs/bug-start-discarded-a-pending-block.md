# A start discarded a logged block that awaited its ancestor's repair

**Found by:** an independent model tester of the core.

**How it showed:** Five nodes still stalled after [the repair of a snapshot's tip](bug-damaged-tip-blocked-later-blocks.md), until another restart.

**Cause:** The start took every replayed block that it could not validate for one of a losing fork, so it was neither validated nor fetched again.

**Fix:** Only a block that does not continue the committed tip is discarded.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_replayed_block_that_continues_the_tip_is_not_discarded`.
