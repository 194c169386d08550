# Calibrating the timed simulation

## Problem

With estimated costs and an estimated profile, the simulation gave a p50 of 29 ms for the peak on seven rented machines of four
cores. The machines gave 55 to 112 ms. It also missed that their p99 was over 600 ms. The goal was an error below 30% at 7, 31 and
100 nodes, from measurements that never see an append's latency.

## What the machines do

A probe without the ledger sent messages between seven machines. Each row is the median round trip, and the cores that the
machine used besides the probe.

| Each machine sends | Round trip | Cores |
|---|---|---|
| Only the pings | 2.0 ms | 0.17 |
| 1,000 small messages a second | 1.6 ms | 0.46 |
| 5,000 | 2.0 ms | 1.08 |
| 20,000 | 3.9 ms | 1.07 |
| 50,000 | 4.7 ms | 1.14 |
| 200 MB/s | 4.1 ms, p90 18 ms | 1.47 |

So a packet has no fixed cost. A tunnel in user space takes what has queued up, and its rounds get longer while its CPU time stays.

## Steps

The p50 in milliseconds at `14fcaca`, for seed 0 unless stated. Each row keeps the changes above it.

| Model | 7 nodes, 150,000/s | 31 nodes, 75,000/s | 100 nodes, 3,000/s |
|---|---|---|---|
| **Real runs** | **55, 57, 65, 112** | **71, 90, 96** | **79** |
| Estimates | 29 | | |
| Measured costs and disks, and a tunnel thread that works in rounds | 37 | 43 | |
| The scheduler picks the better of two cores | 41 | 45 | 44 |
| It picks any core | 86 | 49 | |
| The tunnel preempts other threads, and a busy host also slows its machine's disk and network | 46 | 51 | 55 |
| A second probe of 60 machines, with the steal time of its disk phase: median of 3 seeds | 134 | 152 | |
| With the steal time of the network phases instead: median of 5 seeds | 50 | 64 | |

- **Run queues.** The nodes' threads waited for a core 0.7 times as long as they ran at 40% utilization, and 2.2 times at 68%.
  That is `u / (1 - u)`, the queue of a single core, so the scheduler gains nothing from the idle ones. `candidate_core_count = 1`
  comes from these counters, and not from the probe.
- **Priority.** Three busy threads raised the probe's round trip by only 13%, and `top` shows the tunnel at nice -10.
- **Hosts.** In one cluster of 100, signing a vote took from 0.8 to 15 ms, in the order of each machine's steal time. A fast quorum
  waits for nearly all of them. With equal machines, 97% of the simulated commits took one round, against 35% of the real ones.
- **Disks.** One writer that overwrites gets 0.7 ms. A node has two, one of which fills new extents, and gets 2.2 ms.

No value was adjusted to a latency. But these runs told us which effects to look for and when to stop, so they are no
independent test.

At that commit, the median of five seeds was within 30% at all eight points that were compared:

| Nodes | 3,000/s | 30,000/s | 75,000/s | 150,000/s |
|---|---|---|---|---|
| 7: simulated, real | 25, 26 | 31, 30 | 37, 44 | 50, 61 |
| 31 | 43, 44 | 53, 59 | 64, 90 | Not carried |
| 100 | | 81, 106 | | |

Four costs of those runs were converted by hand from an earlier form of `measure_costs`. The steal ratios of `measured.toml` come
from the probe of 100 machines, and the rest from that of 60.

## The test, which failed

With the profile fixed, we compared new clusters: 7 nodes at `1a02804`, and 31 and 100 nodes with the changes of `68453d4`.
Only the saturation rate was within 30%. A simulated figure is the median of five seeds, with their range.

| Nodes | Figure | Real runs | Simulated | Error |
|---|---|---|---|---|
| 7 | p50 at 30,000/s | 42 ms | 29 ms (22 to 53) | -31% |
| 7 | p50 at 150,000/s | 63, 75, 92 ms | 44 ms (33 to 133) | -42% |
| 7 | Acknowledged of 450,000/s | 226,000/s | 263,000/s (191,000 to 286,000) | +16% |
| 31 | p50 at 150,000/s | 76, 82, 84 ms | 129 ms (68 to 306) | +57% |
| 100 | p50 at 150,000/s | 141, 149, 154 ms | 563 ms (359 to 1,117) | +278% |

- At 7 nodes the simulation was 42% too fast. Three of the seven hosts withheld over 0.4 cores, which is rare in the profile. The
  real consensus thread also used 0.24 cores, and the simulated one 0.12.
- A profile from those seven machines alone gave 468 ms instead of 75. Six peers leave the tunnel half idle, so the probe counted
  its wake-ups as the cost of a transfer.
- At 31 and 100 nodes it was too slow, at a rate that the product had not carried when the model was built. The cause is unknown.
  The simulated peak lasted only 2 s, so it may show the start. The worst simulated hosts also keep their steal ratio under load,
  where the real ones' falls.

## Wrong guesses

- The first measured profile was within 25% of three real figures, for wrong reasons. Its tunnel used a third of the real CPU time,
  and 1% of its round trips were over 20 ms, which no later probe showed. Comparing each thread's CPU time revealed it.
- We expected a leader's packets to cost twice what the all-to-all probe said, because there a request and an echo can share a
  transfer. A probe in turns gave 28 µs against 23 and 30 µs.
- The consensus thread's time per input was 22 µs at 4 nodes, and would have doubled its load at 100. Its time per wake-up was
  193 µs on a saturated machine, against about 30 µs on a real node. It is now charged per block, which is too little at 100 nodes.
- Steal time is no property of a machine. It was 0.7% of the CPU time with all cores spinning, 4% under the ledger and 12% while the
  probe wrote to the disk, because most of it delays a core that wakes up. The probe takes it at about the ledger's utilization.
- Neither are the costs. A response's remainder was 66 µs on four saturated cores, 136 µs on eight, and up to 250 µs on a shared
  machine of 32. `costs.toml` has the first, because costs matter most when cores are short.
