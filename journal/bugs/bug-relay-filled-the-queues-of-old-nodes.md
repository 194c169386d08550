# Relayed statements stopped appends during an upgrade

**Found by:** an independent review of the relay.

**How it showed:** With more than `f` hung statement stores, nodes of 0.8.0 refused all messages of the upgraded ones.

**Cause:** A stalled node sent a page per second, without waiting for an answer. Release 0.8.0 queues pages for its store, and pauses the sender of eight.

**Fix:** Every peer has at most one unanswered page. A node answers a relayed page when it queues it, and 0.8.0 answers when its store has handled it. A cursor per peer replaces the rule that repeated everything after any new connection.

**Rejected:** A window of several pages. Release 0.8.0 drops a superseded page without an answer, so a count of them would never return to zero.

**Cost:** Each page is encoded once per peer, and a stall holds up to 20 MB more.

**On real processes,** two of four nodes ran 0.8.0, all stores hung, and each node was paused in turn. Appends stopped in the eighth turn before the fix, and in none of 16 with it, in one run each.

**Tests:** `a_peer_gets_no_relayed_page_until_it_has_answered_the_previous_one` and `a_long_stall_keeps_one_committed_vote_per_view_for_a_new_peer`.
