# Evidence could name a node whose counter alone was restored

**Found by:** the developers, who had recorded it as a limit. Its reason was the cost of a write, so it is a bug.

**How it showed:** In the simulator, a node voted, crashed at once, and started with an older counter and without `--restored`. The quorum needed it, so it resumed
(R3), and its report hid the vote, which only a faulty leader held.

**Cause:** The statement store records the enclave's statements once a second. Before that, only the counter shows a vote.

**Fix:** The host stores [a witness of the counter](../counter-witness.md) in parallel with each vote. It also covers a counter whose newest record is overwritten in all three copies. These designs had been worked out on paper:

| Design | Result |
|---|---|
| Wait, or ask peers, at the start | Fails. The faulty leader alone has the vote, and the same replies must let a current node resume |
| Count a logged block above the counter's vote as lost state | Fails. Every power loss under load leaves such blocks, so a cluster could not restart |
| Vote for all logged blocks before the first report | Incomplete. The vote needs the block's lock, which only the counter has, and a report or an echo leaves nothing in the log |
| The host syncs each statement before it sends it | Correct. It adds a third sync in series to every commit |
| The enclave writes each counter record to a second file in the data directory, in parallel, and starts from the newer one | Correct, since a statement is released after both writes, and a newer counter is always safe. No sync in series, but twice the counter's writes. An enclave of another user needs the file's descriptor from the host, and must authenticate the records |

**Tests:** `a_counter_rollback_directly_after_a_crash_names_no_node`, which was expected to fail, `a_start_notices_an_old_counter_that_the_statement_store_cannot_show` and `a_start_repeats_a_vote_whose_three_copies_were_overwritten`.
