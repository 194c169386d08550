# An old vote cancelled a node's request for a new view

**Found by:** a design review.

**How it showed:** After 16,384 queued votes, a node stops voting in that view and asks for a new one. It could stay silent until the next leader change instead.

**Cause:** The enclave's answer to an older vote cancelled that request.

**Fix:** Only a vote of a later view cancels it.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_vote_from_before_an_overflow_of_the_queue_does_not_end_the_request_for_a_new_view`.
