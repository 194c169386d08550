# An entry of a chain outlasted its timeout

**Found by:** an independent model tester of the clients. [An earlier analysis](bug-wait-for-space-exceeds-timeout.md) held that no fix keeps inputs of any length.

**Cause:** Each commit restarted the timeout of a waiting chain, and each page of a repeat that of its queued entries.

**Fix:** Both restarts are deleted. A chain takes its input one entry at a time, so each entry can have its own timeout, if the queue before it is short. The admission window did that for new entries.
A [repeat](bug-slow-repeat-never-ends.md) can need a round trip per 32 entries, so the writer now reads ahead of the chain, and the chain queues only 16 entries beyond those that a page has proved.

**Costs:** A second input on the same writer fails as not sent if the first takes longer than the timeout. An entry and the window before it must commit within one timeout, so the least window is now 128 KiB.
A new input with `first_sequence` needs one more commit latency, because its first submission has 16 entries. The speed of a long repeat was not measured.

**Tests:** `commits_do_not_extend_the_timeout_of_a_waiting_chain`, which was expected to fail, and `a_chain_queues_no_repeat_that_needs_more_pages_than_its_timeout_allows`.
