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

## Speed

At first, a second of the peak cost 5.4 s of one core at 7 nodes on `lan`, and 38 s at 100 nodes. The profile is flat. At 7 nodes,
signing and the cache of signatures took 18%, the timer heap and wakers 10%, and first touches of memory 6%. Tags replaced the
first, and short timers got a heap of their own. At 100 nodes no function of the program reaches 5%: it executes every block 100 times.

The measured costs and the comparison with real clusters are in [calibration.md](calibration.md).
