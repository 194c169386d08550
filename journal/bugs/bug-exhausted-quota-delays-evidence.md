# A signer that fills its quota delayed the evidence against it

**Found by:** the developers, from reading.

**How it showed:** In the simulator, evidence for a pair that two nodes received came a minute or two late.

**Cause:** Nodes share statements in order, one page of 1,024 per round trip and store interval. A quota of 262,144 came first.

**Fix:** The store indexes the records in reached slots. While a peer lags by more than a page, half of each page has those. They repeat the cursor of
their predecessor in the page, so the format and the acknowledgements are unchanged, and release 0.8.0 stores them too.

**Options, compared on paper:**

| Option | Why not |
|---|---|
| Separate pages for urgent records | An acknowledgement does not name its page, so the pages in flight would grow until the peer pauses the sender |
| The newest records first | 512 further votes behind the real one would send it back behind the whole quota |
| Larger or more frequent pages | Divides the delay by a constant |

**What remains:** Padding in reached slots, which is one statement per height of a view, still delays later ones by one page per 512. Two nodes cannot
find a common slot in two sets without exchanging data in proportion to them, but pages are much slower than the link. A statement for an unreached slot waits in order.

**Cost:** One row and up to two header reads per uncommitted statement. A lagging peer gets priority records twice.

**Tests:** `an_exhausted_quota_delays_no_evidence`, `reached_slots_overtake_the_padding_in_a_shared_list` and `a_repeated_page_with_priority_records_pauses_no_peer`.
`known_issue_padding_in_reached_slots_delays_no_evidence` is expected to fail.

## Padding in reached slots: what no design avoids

Let the signer give node A invented votes for a set X of heights, and node B other invented votes for a set Y, without their headers. A proof exists exactly if X and Y intersect.
Deciding that takes communication in proportion to the sets' size, also with randomness (set disjointness). No order of the records helps, because the signer chooses the common height after it knows the order.
Nor is the padding a proof by itself: an honest node can vote for a block that loses to another of its view. So the delay grows with the padding in every design.

That does not justify the rate of about 1,000 votes per second, so the issue stays open. No vote is lost. One design was worked out and not built: a node skips its 200 ms between requests while a peer's pages are full or a peer lags.
A faulty peer can claim either state at no cost, and would then drive continuous flushes on the disk that votes wait for. That trades a late proof, which needs a broken enclave, for slower commits, which would need only a faulty host.
