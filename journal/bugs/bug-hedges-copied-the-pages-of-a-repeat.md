# Hedges copied every page of a repeat

**Found by:** an independent test of clients. It was a regression within this release: bf10fef6 passed 9 of 10 runs.

**How it showed:** A file that `--first-sequence` appends in 10 s at 1 to 5 Mbit/s could not be repeated or resumed, in 13 of 13 runs.

**Cause:** An unpinned writer hedged each page after 25 ms, so up to three copies shared the link. Each copy counted as a win, also a late one, which moved the writer. A late copy also ended the lookup, so committed entries
were signed and sent again. Until [a chain's timeouts were fixed](bug-chain-entry-outlasted-its-timeout.md), each page had extended them, which hid this.

**Fix:** A writer that may be repeating entries sends no hedge while its page arrives, by the rule of readers. Other writers still do, or a faulty node could hold any of them with a refusal and padding.
A page whose entries are all proved changes nothing, and loses its hedge.

That alone passed the new test, and not the finder's script. A page that the writer's own byte limit had ended counted as short, so two further nodes were asked for copies to confirm its times, and the hedges resumed
meanwhile. Such a page now counts as complete.

An independent test then found that one node with a link of 3 Mbit/s held a repeat of 10 MB for 20 to 44 s, instead of 1 s. So the writer also moves on after a page that took an eighth of the timeout.
That move made a repeat fail if only one node was reachable, so it is omitted while too few nodes answer. Only the finders' scripts show these two rules.

**Cost:** That repeat takes 2 to 8 s. On a client's own link of 1 or 2 Mbit/s, the moves can double the time, and at 0.7 Mbit/s one of three repeats still exits 3.

**Tests:** `a_repeat_requests_no_copies_of_the_pages_that_are_arriving`, whose 7 pages take 8 queries instead of 41, and `a_late_copy_of_a_page_does_not_end_a_repeat`.
