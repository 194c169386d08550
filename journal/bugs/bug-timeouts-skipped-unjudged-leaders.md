# Timeouts skipped and suspended leaders that nobody had judged

**Found by** a review, from reading.

**Symptom.** None was observed. A node that passed through a skipped view counted it as failed, suspended its leader for up to an hour, and raised its backoff. Each timeout skipped the sender's suspended leaders,
and one honest timeout with `f` faulty ones ends a view. So nodes with different lists could together skip every honest leader.

**Fix.** A view counts as failed only if it ends while this node suspects its leader. Failed leaders are skipped only when a committed rejoin record ends a view, which is the attack that suspensions were for.
After a failed view the next usable leader always gets its turn, so the list needs no expiry.

**Cost.** After a leader has failed, its successor gets a view timeout even if it has failed before.

**Tests.** `a_view_that_is_passed_through_counts_as_no_failure` and `only_a_rejoin_record_passes_over_the_last_two_failed_leaders`.
