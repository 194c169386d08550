# `keygen activate` erased a current counter

**Found by:** an independent model tester of the operator's tools.

**How it showed:** Only the key files were restored, from between `rotate` and `activate`. The repeated activation reset the counter of a key that had voted, and with one more of four nodes down, appends stopped.

**Cause:** `reset_counter` did not look at the counter's owner.

**Fix:** It keeps a counter that already belongs to the key, and writes both slots, which an interrupted run may not have done.

**Cost:** None.

**Test:** `a_repeated_reset_keeps_the_counter_of_its_key`.
