# A retired host key counted as its successor

**Found by** an independent test of the [confirmation of epochs](../current-epoch.md). 0.8.0 has the defect too.

**Symptom.** Operators replaced node 0's stolen host key. The thief and two faulty nodes then made a follower that had only `cluster.toml` skip a payment.

**Cause.** The client learned the new epoch and asked again, but kept the thief's page. It found that page's node ID among the new voters, and so needed only `max_faulty` others.

**Fix.** A page or a stream's head is fetched again if its sender's host key has changed between the request and the end of the confirmation.

**Cost.** One more page per client and replaced key.

**Test.** `a_retired_host_key_counts_for_no_page_of_the_current_voter`.

**Still open.** The same test showed that a client whose clock is 12 s behind takes a certificate of the ended epoch for a recent one, for 12 s after the change.
Requiring a quorum first would stop every client that reaches none, and would not help a process that has been idle since. A key whose signature names its epoch
([the design](../conflicts-by-key.md)) ends it for appends, and reads need a freshness without a wall clock. `known_issue_a_slow_clock_takes_no_old_certificate_for_a_recent_one` shows the cause.
