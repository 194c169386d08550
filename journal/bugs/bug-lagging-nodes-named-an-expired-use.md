# Lagging nodes could give a repeat the receipt of the key's previous use

**Found by:** a review by reading. It was not shown on real processes.

**How it showed:** Nodes expire a key up to a day apart. In that day the same bytes can commit again. `f + 1` nodes that lack the new entry then name the old one, and its bytes are equal, so the writer returned it.

**Cause:** Only other bytes made the writer confirm the lookup's size with a quorum.

**Fix:** An original that is 7 days old does too.

**Cost:** Such a repeat needs a quorum, as does every repeat of a client whose clock is a week ahead.

**Test:** `the_repeat_of_an_old_entry_needs_a_confirmed_size`.
