# A repeat on a slow link downloaded its input many times

**Found by:** an independent model tester of the clients.

**How it showed:** At 2 Mbit/s, an unpinned `append --first-sequence 0` of 3 MB of committed lines exited 3. At 5 Mbit/s, 6 MB caused 52 MB of downloads.

**Cause:** [A query asks only for the queued entries](bug-repeats-download-whole-pages.md), which on a slow link are 256 KiB. Such a page counted as short. So it was copied from `max_faulty` further nodes
to confirm its times, also for each hedge, and the writer left its node after nine.

**Fix:** A page with every requested entry does not count against its node. From 64 KiB on, block times confirm it. The repeat at 2 Mbit/s succeeded in two of two runs, in 39 s. The first append takes 21 s.

The same count was reset by an empty page or a refusal, with which a faulty node could hold a writer at one entry per page. Now only a page that is not short, or a commit, resets it.

**Rejected:** Postponing hedges while a page arrives would let a faulty node hold a writer by sending slowly. So an unpinned repeat still downloads more than its input on a slow link.

**Cost:** A writer that keeps trailing another process with the same input and numbers leaves its node after nine short pages.

**Tests:** `a_complete_page_of_receipts_is_not_copied_from_further_nodes`, `a_writer_stays_with_a_node_that_sends_every_requested_entry` and
`empty_pages_do_not_keep_a_writer_on_a_node_that_shortens_its_pages`.
