# Writers resent invalid submissions until the nodes refused their member

**Found by:** an independent model tester of the clients.

**How it showed:** `max_entry_bytes` was lowered while 24 commands of one member sent longer entries. Afterward, that member's short entries got `OVERLOADED` for over 10 s.

**Cause:** A writer resent everything in flight until the timeout, against rule 5 for other clients. Nodes charge each invalid copy to the member's allowance.

**Fix:** A writer resends no submission with an entry above the limit, and none after it. It polls the stream instead, because the submission may have committed before the change. If the limit rises again, it resumes.

**Cost:** Up to five queries per second until the entries time out. Their outcome stays unknown, since a faulty node can keep them.

**Test:** `a_submission_above_a_lowered_limit_is_queried_and_not_resent`.
