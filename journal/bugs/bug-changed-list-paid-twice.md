# A changed list under one idempotency key paid twice

**Found by:** an independent test of the manual.

**How it showed:** A retry of the files `a b c` as `a a2 b c` exited 1, and appended `c` again under `K/4`.

**Cause:** The keys follow the order of the input, and each entry was independent.

**Fix:** The command looks up the keys first. An unused key is appended only after the committed ones have been compared, and not if a key beyond the input is committed. A digest of the list in each key would have made a changed list pay everything twice.

**What remains:** A list that only gains entries at its end looks like an interrupted one, and they are appended. A pipe is compared only up to each unused key. Two different lists at the same time are not detected.

**Cost:** An input with several entries looks up its keys twice, and 1,024 more.

**Test:** `a_changed_list_under_one_idempotency_key_appends_nothing`.
