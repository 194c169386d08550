# One simulator

## Problem

Two simulators each had a copy of the node: its driver, ingress, log, enclave and disk. With the node's own, three places
interpreted the replica's outputs, and they had drifted. One performed outputs only after `advance`, and dropped the batches of
the next epoch. The other modeled threads that the node no longer has, and checked only for forks. Neither ran the stages, so
nothing simulated reached `Input::SentBatch`.

## Options

| Option | Result |
|---|---|
| Run the random faults on the timed model's executor | Not built. A twin is a clone of a running host, and a future cannot be cloned |
| One `match` on the outputs, over a trait that each simulator implements | Not built. The log, the enclave and the checks would still exist twice |
| A host that decides no duration, and returns packets and jobs | Chosen. One scheduler draws delays, and the other runs the jobs on modeled threads |

The consensus stage runs a turn without yielding, and shares its time by the clock. So in a timed run the host's clock advances
with the hashes and signatures of the turn, and each effect starts after the CPU time that precedes it.

Deleted with the copies: the programs that measured costs and profiles, and the report's mean time per step. They served a
[calibration](calibration.md) that failed. Both caches of verified batches went too, since each host now runs the payload stage.
The tests without the timed model took 755 s of CPU time instead of 717, in one run each on a busy machine.

## What the runs found

- **A resumed node inflated every view timeout.** It reported the second for which R3 had kept it from signing as its vote
  latency: 883 ms. With two faulty nodes it is in every quorum, so a silent leader then cost 1 s instead of 100 ms. The vote
  latency now excludes that wait.
- **A faulty node could claim a hedge's commit.** Either copy's commit answers both calls. A node that withheld its batches answered
  first, so a writer that had just returned to it stayed for 270 ms, and a second's p99 was 112 ms against a limit of 50.
- Two scripted tests depended on their schedules. One wiped a node of an "idle" ledger while an empty block was in flight. The
  other assumed that a writer does not hedge, and now pins it.

## Wrong guesses

- That two timed tests failed because of the new threads. One more random draw before the machines were drawn had given their seed
  another run. Both are close to their limits: that run had a p99 of 180 ms against 150, and a pool of 9 MB against 8.4.
- That every receipt which follows a hedge can count as the standby's win. The writer's test of lasting overload then
  committed too few entries.
- That the committer thread can be charged all of `response_ns`, which also covers taking the request. On 2 cores, 200 small writers
  then had a p99 of 340 ms against a limit of 150, and 220 ms with replies on a pool as before. They pass with half of it on the
  append thread. That split is not measured, so the single committer may be the real limit of such a load.
