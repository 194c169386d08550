# Healthy clusters replaced their leaders under overload and on long links

**Found by** the developers' measurements, and an independent test with 300 ms on every link.

**Symptom.** An overload, or a nearly idle ledger on such links, ended honest views for slow commits, slow proposals and omitted batches.

**Cause.** The limits came from the round delay, which shows a queue only afterward, only to origins, and for 1 s.

**Fix.** A delay counts only if it also exceeds a multiple of [the quorum's present response time](../quorum-response-time.md).

**Cost.** While the quorum is slow, a faulty leader stays for up to eight of its response times.

**Tests.** `a_nearly_idle_ledger_keeps_its_leader_over_links_with_a_delay_of_300_ms` and `a_view_gets_eight_response_times_of_the_fastest_quorum`.
