# The timed simulation

## Problem

Fifteen controllers in three crates read six latency estimates, and nothing ran them together. The rented machines on which
they collapsed are too noisy to compare two policies. The fault simulator has no processor time and no bandwidth.

## Design

| Decision | Why |
|---|---|
| One task per real thread or task, on an executor of its own | Tokio's paused clock ticks in milliseconds, and cannot pause or kill a group of tasks |
| The policies moved into `flow`, including the relay routes and the outbox | The simulation then has no copy of one |
| `types` counts hashes and signatures behind the feature `meter` | The simulation charges what the production code really did. Its tags need the private key and count only on their own thread, so no build accepts a forgery |
| A pair of machines keeps its round trip for a period | With one draw per packet and packets in order, a busy connection always waits for the highest of many draws |

## The collapses, with the old policies

All figures are simulated, at `ad3ee51`, on the profile `measured`. That profile and the CPU costs were still estimates: see [calibration.md](calibration.md).

| Scenario | Options | Result |
|---|---|---|
| All nodes pause for 2 s under 4,000 reading connections | `many-readers.toml`, `faults/all-paused.toml`, `--cores 2` | 85% to 96% of the appends time out in each of the next 11 s, with about 2,000 new connections a second on the busiest node |
| The same with 4 cores | | No failure, and p99 is back 2 s after the pause. The storm needs machines that the handshakes saturate |
| A 3/4 partition for 3 s at the peak | `peak.toml`, `faults/partition.toml` | 513,585 appends fail over 8 s, and every pool reaches its limit. One node stops committing for the rest of the run, 1.35 million entries behind |
| 31 nodes, 10 killed, timeout 3 s | `peak.toml` cut to 8 s, `faults/ten-nodes-down.toml`, `--cores 2` | Nothing commits in time from then on, and a view fails about every second. Failures begin just before the kill |
| The same with 4 cores, and 100 healthy nodes with 4 cores | | No failure: p50 72 and 63 ms. The real machines were slower, at 104 and 180 ms for healthy clusters, so the profile flatters them |

The stuck node was not planned: it is the fault of the real clusters whose cause was unknown. With the limits per source in the
pool, the new pacemaker and the old client (`0717805`), no node stays behind in that scenario. Which of those changes cures it was
not isolated.

## The search

A scenario is generated as the text of a workload file and a fault schedule, so `simulate` and `bench` replay it unchanged. The healthy
latency is that of one second before the fault. Only if that gives a violation does a second run without faults decide.

It found the [writers that stayed on slow nodes](flow-control.md#leaving-a-slow-node). Its first collapses were the simulation's own:
a read that still hashed its whole submission, and 27,000 reads a second on one generator thread. The simulation also ran no
statement store, so it never excluded an equivocating leader.

At `4d0ea42`, 15 of 155 scenarios missed a latency limit, and none failed an append or a read. What is known of them:

| Case | p99 | Cause |
|---|---|---|
| 70% of the load is one member's bulk files | 53 to 102 ms | A file leaves its origin six times, which takes 7 to 29 ms, and files queue |
| Half of the submissions are sent twice | 76 ms | Single batches of one origin take over 100 ms. Not confirmed: the leader parks the successor of a useless batch |
| A faulty node stops serving seconds after its fault began | 251 ms | Its writers wait for their probe timeout |

After a partition of 3 s on the calibrated `measured`, three seeds fail no append at 75,000/s, and p99 is back 3.2, 5.2 and 6.2 s after
the first commit. At 150,000/s those machines have almost no spare capacity, and 38,762 to 125,623 appends fail.

## Recovery with 100 nodes

The ignored `a_hundred_nodes_recover_from_every_fault_in_groups_of_four` ran once, at acb320ab, and passed. A release build took 53 minutes of CPU time and over 7 GB on three threads.

## Speed

At first, a second of the peak cost 5.4 s of one core at 7 nodes on `lan`, and 38 s at 100 nodes. The profile is flat. At 7 nodes,
signing and the cache of signatures took 18%, the timer heap and wakers 10%, and first touches of memory 6%. Tags replaced the
first, and short timers got a heap of their own. At 100 nodes no function of the program reaches 5%: it executes every block 100 times.

The measured costs and the comparison with real clusters are in [calibration.md](calibration.md).
