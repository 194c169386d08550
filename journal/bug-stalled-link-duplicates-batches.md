# A node fetched queued batches again after its link had stalled

**Found by** the developers: `a_burst_commits_although_the_quorum_needs_a_node_on_a_slow_link` [failed on a busy machine](bug-process-tests-race-timers.md).

**Cause.** A link counted as idle 100 ms after its last byte, also in the middle of a frame. The node could not tell a stalled link from a sender that withholds the rest.

**Fix.** Other peers tell the two apart. After 50 ms without a byte the node probes them, and the link stays saturated until one answers, for at most 2 s.

**Cost.** If a sender stops in the middle of a frame and the round trip exceeds 35 ms, the fetch starts later by that excess.

**What remains.** An independent model tester saw 7.2 MB carried for a burst of 3 MB after stalls of 1 s. Its cause is not confirmed. One remaining path is a stall at the end of a frame,
which looks like a drained link: `known_issue_a_stall_between_two_frames_causes_no_request` is expected to fail.

**Tests.** `a_stall_of_a_slow_link_causes_no_request` and `a_stalled_sender_does_not_pass_for_a_stalled_link`.
