# A node fetched queued batches again after its link had stalled

**Found by** the developers: `a_burst_commits_although_the_quorum_needs_a_node_on_a_slow_link` [failed on a busy machine](bug-process-tests-race-timers.md).

**Cause.** A link counted as idle 100 ms after its last byte, also in the middle of a frame. The node could not tell a stalled link from a sender that withholds the rest.

**Fix.** Other peers tell the two apart. After 50 ms without a byte the node probes them, and the link stays saturated until one answers, for at most 2 s.

**Cost.** If a sender stops in the middle of a frame and the round trip exceeds 35 ms, the fetch starts later by that excess.

**What remains.** An independent model tester saw 7.2 MB carried for a burst of 3 MB after stalls of 1 s. Its cause is not confirmed. One remaining path is a stall at the end of a frame,
which looks like a drained link [unless the saturation has lasted for 800 ms](bug-statement-pages-hid-a-queued-batch.md): `known_issue_a_stall_between_two_frames_causes_no_request` is expected to fail.

**Tests.** `a_stall_of_a_slow_link_causes_no_request` and `a_stalled_sender_does_not_pass_for_a_stalled_link`.

## Failed attempt for stalls of 1 s

The guess was that connections resume one by one, each at its next retransmission, so that a probe's reply ends the stall too early. The attempt gave each interrupted backlog the stall's duration again, plus 250 ms.
Each row has eight bursts of 3 MB on four processes of a busy machine, with two stalls per burst. Without a stall, the link carries 3.4 MB.

| Version | Carried MB |
|---|---|
| 0.6.0 | 4.2, 4.1, 6.5, 7.0, 8.2, 5.2, 3.8, 3.6 |
| That wait, if a probe's reply ends the stall | 3.7, 3.6, 3.7, 4.6, 3.9, 3.8, 3.9, 4.1 |
| Also if another backlog ends it | 3.7, 4.5, 3.9, 4.8, 3.7, 6.2, 5.9, 9.1 |

The last version waits in every case in which the second does, so the second's gain may be chance. Neither was kept, because each delays a needed fetch by up to 2.25 s. No append failed in any run.
`known_issue_no_request_precedes_the_retransmission_after_a_stall` shows the early request, and is expected to fail. It may not be the only cause.
