# A changed list paid twice after an outage

**Found by:** an independent test of the clients, in two ways.

**How it showed:**

- `a b c` got exit code 3 in a partition. Its retry as `a a2 b c` began before the partition ended, and committed `c` under `K/3` and `K/4`, in 4 of 5 tries.
- 2,500 lines of a pipe timed out in a pause, and the next 10 committed. A retry without one line paid those again.

**Cause:** The entries of a list were independent, and one lookup at the start had to notice every change. It could see neither a pending submission, nor a committed key after 1,024 unused ones.

**Fix:** A list's writer [keeps its order](../ordered-key-lists.md). In format version 2, a pipe has at most 1,024 entries pending and stops at the first failure. The first case remains there.

**Tests:** `an_ordered_list_sends_nothing_after_an_entry_with_a_conflict`, `an_ordered_list_sends_nothing_after_an_entry_that_has_timed_out` and `an_ordered_list_continues_in_order_after_an_equal_original`.
