# The keyed writers of one member starved each other

**Found by:** an independent review, a checked history of clients' requests, and runs on separate machines.

**How it showed:** On a healthy cluster, two writers per member failed 7.5% of 3,000 payments a second, and ten failed 92% at the peak.

**Cause:** All of a member's keys were on one stream, whose head was the lock. Each commit invalidated the lookups of every other writer, and the turns that made up for that assumed commits within 200 ms.

**Fix:** Format version 3 has [conflicts by key](../conflicts-by-key.md), and each [writer](../keyed-writer.md) has a stream of its own. A ledger of version 2 keeps the turns until its activation.

**Cost:** A format version. Keyed entries are on other streams. The writer's entry has the latencies.

**Tests:** `a_writer_with_slow_commits_needs_no_turn_beside_a_busy_one`, whose counterpart for version 2 is expected to fail, `ten_writers_commit_each_key_once_if_half_are_sent_twice`,
`no_key_starves_while_another_gateway_wins_half_of_all_keys` and `a_bulk_request_outruns_a_worker_that_redelivers_its_keys`.
