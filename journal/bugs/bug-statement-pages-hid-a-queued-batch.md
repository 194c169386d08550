# A slow link passed for idle between two backlogs, and carried a batch twice

**Found by:** `silent_leaders_meet_the_target_if_every_round_trip_is_60_ms`, after other commits had changed its schedule. They were not bisected.

**How it showed:** A link of 1 MB/s carried 14.4 MB for a burst of 10 MB. A trace had 1.25 MB for a second copy of one batch, 1.1 MB of probe replies, 0.6 MB of statement pages and 1.4 MB of other messages.
The first guess, hedges, was wrong: the test's writers are pinned.

**Cause:** Only payload frames cause backlog reports. Between two backlogs the link carried statement pages and control messages for 200 ms. After 100 ms the node took it for idle, and fetched a batch that was next in its queue.
The probes for a stalled link did not run, because a drained backlog cancelled them, and so did any short frame.

**Fix:** A report of too few bytes no longer cancels a stall, and after over 800 ms of saturation a drained backlog does not either. A probe's reply ends it, as before.

Simulated, with round trips of 60 ms and priority for control messages. The 60 runs have twelve other seeds and five pairs of silent nodes. None of them missed the target.

| Design | The failing case | Most in 60 runs | Runs above 13 MB | Mean duration |
|---|---|---|---|---|
| Before | 14.4 MB | 14.0 MB | 4 | 11.99 s |
| Unanswered statement pages back off to 4 s | 14.3 MB | Not run | | |
| Only the stall of a drained backlog outlasts short frames | 12.7 MB | 14.1 MB | 4 | 12.02 s |
| **Every stall does** | 12.8 MB | 12.6 MB | 0 | 12.10 s |

**Cost:** After a long saturation, or once a saturating sender slows down, a fetch waits for a probe's reply. It starts later by what the round trip exceeds 35 ms, and after 2 s if no reply arrives.

**Tests:** That simulation, and `a_long_saturation_ends_with_a_probe_reply_although_its_backlogs_have_drained`, which was not run without the fix.
