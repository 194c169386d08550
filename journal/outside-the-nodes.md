# The wait outside the nodes

**Result: the group interval is unchanged.** A rule that follows the processors' load lowered the median by 8% to 16% on separate machines, but three versions of it failed a simulated outage test, so it was removed.

## Questions for separate machines

On 4,000 connections at 150,000/s, about 15 of the median's 34 ms pass outside the nodes, where the two hops need 3. One machine cannot say which of them can go, because
seven nodes and the generator saturate it. So, on seven nodes and six generators:

1. How do the 15 ms divide into the group, the SDK's turns, the hops, the intake and the replies?
2. Which group interval gives the lowest latency on a LAN, across sites, and on nodes with half of the cores?
3. Which of a node's measurements tells those cases apart?
4. Does the gain of a shorter interval hold in whole runs, on 400 connections, and through an overload and an outage?

## Method

A disposable build changed its settings on all machines every 1.2 s, in random order, and kept histograms of each step for the last 0.8 s of each such slot. A variant's effect is the trimmed mean of its slots'
ratios to the ten slots around them, with its standard error. The machines had 8 cores, and their hosts withheld 4% to 19% of a node's time. Each column below is another group of machines.
The load generator is unchanged, so every gain is the product's.

## Where the time goes

Means in ms on a LAN, with the slowest 2% capped, and the median over 12 slots. They do not add up to the median.

| Step | The old interval, 18 ms | Fixed at 9 ms | At 5 ms | At 1 ms |
|---|---|---|---|---|
| Submissions a second | 54,000 | 69,000 | 80,000 | 102,000 |
| The generator's pacing | 0.2 | 0.2 | 0.2 | 0.2 |
| **The group** | **11.0** | 6.1 | 3.9 | 1.5 |
| One turn of an SDK thread, in which it signs or verifies | 0.2 | 0.3 | 0.3 | 0.4 |
| In the node's socket: half of the period of its batches | 2.2 | 1.5 | 1.4 | 1.5 |
| The node reads; verifies and sends a batch | 0.6; 1.0 | 0.6; 0.9 | 0.6; 0.9 | 0.7; 1.1 |
| **From the batch to its commit** | **18.2** | 20.1 | 21.8 | **28.4** |
| The replies before one's own | 0.4 | 0.5 | 0.6 | 0.6 |
| The rest of a submission's round trip, which is mostly the two hops | 6.3 | 6.2 | 7.2 | 9.3 |
| p50, and the median slot's p99 | 38.8 / 71 | 34.9 / 62 | 35.3 / 65 | 40.8 / 93 |
| A node's busy cores; those of its process | 44%; 1.8 | 47%; 2.0 | 48%; 2.1 | 51%; 2.3 |

The group is the only large wait, and **most of what a shorter one saves returns in the commit.** Each 1,000 submissions a second add 0.1 to 0.3 ms to it, although the nodes stay half idle.
The likely cause is the tunnel, whose one thread carries the packets of clients and of consensus, and took 68% of a core on a node at the old interval. I did not time its queue.
A submission costs 2.9 packets: itself, its receipt, 0.76 pure ACKs from the client and 0.15 from the node. Most connections send less often than Linux's delayed ACK of 40 ms expires.
`TCP_QUICKACK` does not change that ([append-budget.md](append-budget.md)).

## Each option alone

The first series, on a LAN, against the old interval. Each variant had 11 to 13 slots.

| Option | p50 | p99 | Pursued |
|---|---|---|---|
| A fixed interval of 15 ms | +0.1% ± 2.1 | +1% ± 7 | |
| 9 ms | -5.5% ± 1.1 | -11% ± 6 | No constant fits one machine too |
| 5 ms | -5.7% ± 1.2 | -4% ± 8 | |
| 2.5 ms | +2.9% ± 3.0 | +43% ± 15 | |
| 1 ms | +7.0% ± 3.9 | +22% ± 17 | |
| A quarter of the old formula | -2.2% ± 2.5 | +3% ± 14 | No |
| The old formula times (busy fraction / 0.8)⁴ | -5.3% ± 1.2 | -12% ± 6 | Yes |
| 5 ms, without the shorter interval for large groups | -5.1% ± 0.8 | -3% ± 8 | Yes, to delete that rule |
| 5 ms, and three threads that write replies | -4.9% ± 1.6 | +3% ± 12 | No: it saves 0.15 ms |
| 5 ms, and SDK turns of 200 µs | -2.7% ± 1.4 | +12% ± 14 | No |
| 5 ms, and a batch interval of 1 ms; of 3.5 ms, in place of 2 | +0.5% ± 1.8; +1.6% ± 2.5 | +8% ± 14; +6% ± 13 | No |

The later series varied the rule that follows the busy fraction. Its *floor* is the least interval per submission in flight. Cells are the changes of p50 / p99 in percent, from 22 to 32 slots each.
Their standard errors are 0.7 to 1.9 for p50, and 2.5 to 9 for p99.

| Rule | LAN 2 | LAN 3 | Three sites | 400 connections, LAN 2 | LAN 3 |
|---|---|---|---|---|---|
| The old rule's p50 / p99 in ms | 27 / 53 | 34 / 58 | 52 / 97 | 16 / 31 | 21 / 35 |
| **A floor of 5 µs** | **-8 / -9** | | **-12 / -25** | **+2 / +14** | |
| The same, with the shorter interval for large groups | -9 / -9 | -8 / -8 | -15 / -29 | +4 / +4 | +3 / +3 |
| A floor of 3 µs | -10 / -15 | | -12 / -16 | +3 / -1 | |
| A floor of 7 µs, or 8 on 400 connections | -7 / -9 | | -6 / -13 | +3 / +3 | |
| 5 µs, and a sample counts for at most 1.25 times the average, against stalls | -8 / -10 | | -14 / -31 | | |
| That limit on the old rule | -3 / -7 | | | | |
| 7 µs, and an interval for each writer's rate | -14 / -20 | -10 / +1 | | | +1 / 0 |
| That interval on the old rule | | -5 / +6 | | | |

The disks of LAN 2 filled after 265 s, so its last slots have no appends. The trimmed means leave them out.

Whole runs of 15 s, alternating in one build, as median p50 / p99 in ms:

| Rule | Rounds | Old | New | Ratio of p50 | Ratio of p99 | Worst runs, old and new |
|---|---|---|---|---|---|---|
| A floor of 5 µs, LAN | 10 | 37.2 / 103 | 33.3 / 86 | 0.84 ± 0.06 | 0.81 ± 0.16 | 51 / 213, 36 / 159 |
| The same across sites | 7 | 46.4 / 88 | 40.1 / 97 | 0.91 ± 0.05 | 0.89 ± 0.17 | 76 / 363, 57 / 134 |
| 7 µs and each writer's rate, LAN | 8 | 32.7 / 73 | 29.0 / 71 | 0.86 ± 0.02 | 0.92 ± 0.04 | 41 / 98, 34 / 92 |

So the median gains in whole runs too, and the p99 of the first rule only in slots. With that rule, no append failed in two runs of an outage, and their p99 was 5.8 and 6.0 s against 5.8 s.
In one rise to 750,000/s, 454,000 appends failed, against 1,002,000 in two runs of the old rule together. An earlier version, with a least factor of 0.1 for a floor, failed 2.4 million in one run on other, loaded hosts.

## An interval that follows the processors' load: built, and removed

A node samples the busy fraction `u` of its machine or its CPU quota every 100 ms, counting steal time. It was 0.43 to 0.56 on 8 cores, and about 0.68 on 4. One machine with seven nodes has 0.7 to 0.75.
The last version is in the commit "Count the processors as saturated from a busy fraction of 0.65". It replaced the shorter interval for large groups.

The test `no_append_times_out_after_all_nodes_are_down_for_five_seconds` simulates 4-core machines near their capacity, and requires a p99 under 1 s in the third second, before its fault. Seed 1 decides it:

| Rule, simulated | p50 / p99 of that second, in ms |
|---|---|
| The old one. Its other five seeds have a p99 of 175 to 590 | 191 / 594 |
| Without the shorter interval for large groups | 230 / 582 |
| (`u` / 0.8)⁴, a floor of 7 µs, and an interval for each writer's rate | 207 / **1,040** |
| (`u` / 0.8)⁴, a floor of 5 µs, and at least the old interval for 1,200 fewer submissions | 204 / **1,647** |
| The same with (`u` / 0.65)⁸ | 172 / **1,020** |

The first two rows are from an earlier commit and a run that ends before the fault. The last two rules never ran on real machines.

Those machines saturate with a third of their cores idle, and a node falls behind. So the busy fraction does not find every saturation, and the old rule's latency does. I stopped there, because further constants would have fitted one seed.
I did not trace which node falls behind or why. A suspect is that each node follows its own load, while its writers' submissions cost the slowest node too.

The rule had two more weaknesses:

- **It costs 2% to 4% of the median on 400 connections,** or about 0.5 ms, where the old interval is near its optimum.
- **One machine gave no usable figure.** Its host withheld up to 20 cores, and most runs of either build stalled. The p50 on 4,000 connections was 44, 55 and 347 ms for the old rule, and 42, 44 and 1,232 with (`u` / 0.8)⁴ and a floor of 7 µs.

Two things are worth trying next. One is the load of the busiest voter in place of a node's own. The other is the limit on each sample alone, which needs no measurement of load, and whose -3% / -7% were within two standard errors.

## An interval for each writer's rate: built, and removed

A writer with 6 entries a second waits the whole interval, and almost never gets a second entry. If a submission costs as much as a wait of `c`, the best interval at the rate `r` is (√(2 `c` `r` - 1) - 1) / `r`,
and zero below `r` = 1 / `c`. The commit "Suggest a group interval by each writer's rate of entries" has that, with the rate measured by the node.

It gained another 2% to 5% of the median, and nothing that repeated in p99. I removed it for three reasons:

- One of eight seeds of the simulation of full links collapsed with it, to a p50 of 910 ms against 250.
- Its only overload run failed 2.6 million appends, on machines that ran no baseline.
- With equal rates it cannot gain, and its noisy estimates must cost some p99, for which one machine with 4,000 connections has no margin. The two usable runs there had 47 / 88 with it and 44 / 77 without.

In a model of the main job, sending at a count of entries in place of a timer saved at most another 1.2 ms of the mean wait, and raised p99. It was not built.

## Wrong guesses

- **Idle cores mean that the interval can go.** I expected to save 10 ms, and the best rules saved 2 to 7. The cores are not the resource that runs out.
- **The SDK's turns, the signature and the replies are worth a millisecond each.** Together they take under one. In a profile of the SDK's threads, the signature has a seventh of the time, and no other function a tenth. I changed none of them.
- **A series of 370 s fits the limit for results.** The first one did not, and was lost but for one node with 4 cores. Its commits took 17, 18, 20 and 23 ms at intervals of 25, 15, 9 and 5 ms.

## What stands in the way

On the first LAN, even the best interval leaves a group of 4 to 6 ms, and two hops of 3 ms each, which is twice their limit. A shorter group lengthens the commit by more than it saves, as the first table shows.
With 4,000 separate clients, each submission needs its own packets. So only a path with cheaper packets, or fewer packets of consensus on the same path, moves that optimum.
