# A changed list paid twice after an outage

**Found by:** an independent test of the clients, in two ways.

**How it showed:**

- `a b c` got exit code 3 in a partition. Its retry as `a a2 b c` began before the partition ended, and committed `c` under `K/3` and `K/4`, in 4 of 5 tries.
- 2,500 lines of a pipe timed out in a pause, and the next 10 committed. A retry without one line paid those again.

**Cause:** The entries of a list were independent, and one lookup at the start had to notice every change. It could see neither a pending submission, nor a committed key after 1,024 unused ones.

**Fix:** A list's writer [keeps its order](../ordered-key-lists.md). My first fix covered only format version 3. A second independent test then paid twice in 55 of 319 lists in version 2, and in none of 584 in version 3, so both writers now keep it.

**Tests:** `a_list_continues_after_an_equal_original_and_ends_at_a_conflict`, `an_ordered_list_sends_nothing_after_an_entry_with_a_conflict`, `an_ordered_list_sends_nothing_after_an_entry_that_has_timed_out` and `an_ordered_list_continues_in_order_after_an_equal_original`.
