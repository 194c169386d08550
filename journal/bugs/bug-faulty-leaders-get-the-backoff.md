# Faulty leaders that send only timeouts get the backoff

**Found by** the developers, in the simulator. It is not fixed, and costs only time.

**Symptom.** Two of seven simulated nodes stay connected, send timeouts and nothing else, and lead in turn.

| Before their views | Result | Target |
|---|---|---|
| A burst of 15 MB reaches a needed node at 1 MB/s | The last commit 8.9 s after the transfer, in the worst of 30 runs with 6 to 15 MB. With silent peers the worst is 1.2 s | 2 s after the transfer |
| No view starts for 5 minutes | The first commit after 55 s | 10 s: `max_view_timeout` for each, and 2 s |

**Cause.** V1 withholds the backoff only from a leader that has sent no timeout since the last commit. One that has looks like an honest leader with a slow disk or link,
which needs the backoff and its extension.

**Failed attempts.** A cap on the extension [stopped all commits](bug-capped-view-timeout-stops-commits.md) with slow disks or links. A slower or capped backoff
[still missed the target](../catch-up.md#faulty-leaders-after-a-burst).

**No constant target can hold.** Views also fail while honest reports take longer than the timeout, and nothing bounds that time, so the timeout must grow without
a limit. A follower cannot tell that from a leader that has the reports and stalls. Whichever view has the long timeout, the outage can end in it, and its leader can be faulty.
Slower growth would only lengthen the stop with a [slow disk](bug-silent-voters-hide-slow-counter.md).

**Tests.** `known_issue_leaders_that_send_only_timeouts_do_not_get_the_backoff_of_a_burst` and `known_issue_faulty_leaders_do_not_get_the_timeout_extension` are expected to fail.

**In 0.8.0** the case of the burst meets its target: see [judging-the-leader.md](../judging-the-leader.md). The long outage remains.

**Not built.** The extension could grow only in views for which a quorum has reported, if followers received the reports and started their timers then. That covers an outage in which no quorum can report,
and none that affects only the leader's links. A follower that has lost a report would need another way to time out.

**In 0.9.0** nodes that send only timeouts gain nothing, and those that also respond to probes still do: see [quorum-response-time.md](../quorum-response-time.md).
