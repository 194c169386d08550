# A gateway refused the repeat of another writer's entry above a lowered limit

**Found by:** an independent model tester of [the fix for such repeats](bug-repeat-rejected-after-lowered-entry-limit.md).

**How it showed:** It answered 413 to the repeat of an entry that another gateway had committed.

**Cause:** Its open writer had a stale length of the stream.

**Fix:** A request with an entry above the current limit opens a new writer.

**Failed attempts:** None recorded.

**Cost:** Such a request is not pipelined.

**Test:** `test_a_gateway_accepts_the_repeat_of_another_writers_entry_above_a_lowered_limit`.
