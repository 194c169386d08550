# The setup of a forked cluster waited for timers that it had made 100 times longer

**Found by:** repeated runs on a loaded machine. In 5 of 40, `create_forked_cluster` did not finish within 25 s.

**A first guess was wrong.** The one log that was read showed a late fork, so the setup was repeated in a new cluster whenever a side lacked its entry. That did not cover the slow step.

**Cause:** The setup kept its leader with `min_view_timeout_ms = 10000`, from which other timers derive. Of 24 timed runs, 14 took 2 to 5 s, 5 took 12 to 14 s, and 5 took 52 to 64 s.

| Delay | Why |
|---|---|
| 50 s, before the fault | A node that starts last gets no new view from its first rejoin record. It votes, but counts as active only after its next record, five view timeouts later (R3). The default is 0.5 s |
| 5 s for each entry | The twin of `equivocate` holds a batch for `retry_interval`, to swap it with a later one. The setup sent that one only after a follower had logged the first. Runs were fast only if the twin proposed an empty block first |

So the nodes were not at fault. The setup also killed the leader without waiting for its own log, which the plan reads.

**Fix:** The setup has the default timers, and no retry. It pins the view with `withhold-timeouts`, sends both entries at once to `pair-batches`, and waits for all three logs.
My first version sent both through the leader, and hung in 5 of 30 runs: they can share a batch, and `pair-batches` waits for two. They now have different origins.

**Elsewhere:** The other users of `pair-batches` have several origins. Four other setups raise the view timeout to at most 4 s, so such a start costs them up to 20 of their 90 s.

**Tests:** Its two users passed 80 of 80 runs at a load average of 250.
