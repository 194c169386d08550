# Pinned views, longer timeouts and a deleted model loosened the tests

**Found by:** an independent model reviewer, who compared the tests with those of 0.3.0.

**How it showed:** By reading. No test had an equivocation that races delivered timeouts or a certificate fetch. An append could take 15 s instead of 3 s, and a joining node's
refusal 10 s instead of 2 s. S3 had no exhaustive check. Also, two tests of crashes deleted `log.end`, which a crash leaves stale, and no storage test listed an archive while its log grew.

**Cause:** The [fix of tests that raced a timer](bug-process-tests-race-timers.md) replaced them. The model of S3 was deleted with the counter's attachments.

**Fix:** The earlier scenarios run beside the later ones. A missed fault, backlog or timeout is an expected failure, and their other assertions still fail them. If no honest node gets
the evidence, that counts as a missed fault, so only the pinned tests require it. The model is restored without attachments.

In 15 runs each, at a load average of 85 to 130 on 32 cores, no assertion failed. The bursts at the default timers missed 6 times with entries of 200 bytes and once with short ones,
and the audit's fork once. The test at 150,000 appends/s was not run.

**Failed attempts:** None.

**Cost:** About 40 s of process tests, four at a time at that load.

**Tests:** Those with `unpinned` in their names, `a_member_appends_within_3_s_until_its_key_is_revoked`, `a_new_node_votes_before_it_has_the_history_and_refuses_to_answer_for_it`,
`crates/model/tests/vote_writes.rs`, `crash_before_or_within_any_record_recovers_the_records_before_it` and `listings_during_uploads_and_evictions_report_no_damage`.
