# A comparison paid under keys that had expired on some nodes

**Found by:** an independent test of clients, on a ledger that was aged by 9 days.

**How it showed:** A member had paid under `order/2` to `order/6`. After 8.2 days, and after three of seven nodes had rebuilt their indexes, `append --idempotency-key order FILE` exited 1 with "nothing was appended",
and the file committed under all five keys. It showed in 5 of 14 commands.

**Cause:** The command compared its input with a used key's entry by appending it under that key. Honest nodes expire a key up to a day apart, so one lookup found it used and the next found it absent.
[An earlier fix](bug-calendar-reuse-of-a-key-paid-twice.md) had removed one such disagreement, and kept the append.

**Fix:** `compare_keyed_entries` looks the keys up and reads their entries, and has no path to a writer. Both comparisons of a list use it. A key that has expired meanwhile counts as unused.

**Tests:** `a_comparison_appends_nothing_under_an_unused_key`, which the earlier code cannot compile. No test in the repository makes nodes disagree on an expiry during a command. The finder's script passes.
