# Where the time of an append goes

## Questions for separate machines

One machine has no hops, shares one disk, and has no machine that is slower than the others. So, on seven machines at 150,000/s, on a LAN and in three sites:
how far is an append from the hardware's limit? Which machine and step make the slowest 1%? At which rate does the cluster break, and what breaks first?

## Method

Seven nodes and six generators, each on a virtual machine with 8 cores and AVX-512 IFMA, ran `workloads/peak.toml` three times for 10 s, alternating with `enclave-only`. The sites have 3, 2 and 2 nodes, two generators each,
and round trips of 3, 10 and 10 ms. The same machines served as the LAN first. [`break_down_time.py`](../docs/reference/benchmarking.md#where-the-time-goes) made the tables from a trace of one entry in 128 and of every block,
and from each machine's counters. A user-space tunnel carries the traffic, and the machines share their hosts with others. No append failed at the peak.

## The table of 96e092ba

The build had no link-time optimization.

### Time and limit

| p50 / p99 in ms | LAN | Sites |
|---|---|---|
| The three runs | 31 / 93, 39 / 167, 41 / 137 | 93 / 220, 50 / 114, 59 / 237 |
| With `enclave-only` | 44 / 129, 24 / 76, 24 / 70 | 59 / 166, 47 / 126, 65 / 351 |
| **The limit** | **6.6** | **9 / 16** |
| The median run, as a multiple of the limit | 5.9 / 21 | 6.5 / 14 |

An append needs six hops: client, origin, leader, voter, the echoes, origin, client. The log's write can overlap the echoes, and the counter's write of 0.8 ms cannot. Signatures and hashes in series take 0.2 ms.
A hop is half of the least round trip that the traces show for the median pair, which is 0.94 ms. Across sites, four hops take 1.5 ms, and for the third of the clients in the far site two of those take 5 ms.
The limit has no queue and no batching, which no rate near the peak allows. By bytes, a node must receive 75 MB/s of the 200 to 550 that its link carries, and write 92 MB/s of 1,000.

### Single appends

The mean in ms of the middle half of each run's appends, and of its slowest 1%. The voter is the one whose vote completed the origin's certificate.

| Step | Limit on the LAN | LAN: typical | Slowest 1% | Sites: typical | Slowest 1% |
|---|---|---|---|---|---|
| The client queues, groups and signs | 0 | 4.4 | 12.3 | 5.9 | 13.3 |
| Wait before a hedge or a move, or an answer from another node's batch | 0 | 0 | 32.1 | 0 | 39.2 |
| Hop to the origin, and its next turn | 0.9 | 4.4 | 24.1 | 7.6 | 31.2 |
| The origin verifies and batches | 0 | 0.5 | 1.9 | 0.9 | 2.3 |
| Hop to the leader, which verifies | 1.0 | 3.6 | 22.1 | 7.4 | 57.2 |
| Wait for a proposal | 0 | 2.9 | 3.5 | 2.9 | 3.7 |
| Hop to the voter | 0.9 | 3.3 | 5.4 | 7.2 | 9.7 |
| The last batch, and validation | 0 | 1.7 | 22.1 | 3.3 | 6.8 |
| Log write | 0.8 | 2.8 | 3.7 | 4.5 | 7.2 |
| Wait for the lock | 0.2 | 3.0 | 2.2 | 6.5 | 5.6 |
| Wait for the previous vote | 0 | 0.7 | 0.7 | 1.6 | 1.6 |
| Counter write | 0.8 | 2.5 | 2.3 | 3.7 | 4.4 |
| Hop of the vote | 0.9 | 3.3 | 16.5 | 9.2 | 22.1 |
| The certificate, the origin's own copy and the index | 0.1 | 0.8 | 8.3 | 1.3 | 5.5 |
| The response, its hop and its verification | 1.0 | 3.6 | 15.2 | 5.4 | 16.1 |
| **Total** | **6.6** | **37.3** | **172.5** | **67.5** | **225.6** |

### Phases

When the fourth, the sixth and the last of the seven nodes had finished: the median / p99 in ms over all blocks. The first row counts from a batch's sending, and the others from the proposal's.

| Phase | LAN: half | 90% | Last | Sites: half | 90% | Last |
|---|---|---|---|---|---|---|
| Batch verified | 4.9 / 21 | 10.2 / 38 | 20.6 / 121 | 10.1 / 45 | 16.1 / 60 | 25.5 / 96 |
| Proposal received | 2.5 / 7 | 6.5 / 24 | 14.9 / 102 | 6.2 / 15 | 10.0 / 29 | 16.8 / 71 |
| Block validated | 3.6 / 11 | 10.0 / 59 | 24.1 / 426 | 8.0 / 25 | 14.5 / 48 | 26.6 / 101 |
| Log durable | 5.4 / 16 | 15.1 / 82 | 35.5 / 461 | 10.9 / 34 | 21.4 / 67 | 38.3 / 120 |
| Locked | 8.1 / 21 | 11.8 / 34 | 20.7 / 111 | 17.0 / 42 | 21.5 / 52 | 29.4 / 83 |
| Voted | 10.6 / 27 | 21.7 / 95 | 47.3 / 513 | 20.7 / 54 | 32.8 / 82 | 52.9 / 141 |
| Committed | 16.2 / 47 | 21.2 / 68 | 33.1 / 426 | 32.1 / 81 | 37.0 / 91 | 47.7 / 120 |
| Clients answered | 17.2 / 49 | 22.7 / 73 | 36.5 / 452 | 33.5 / 84 | 39.2 / 97 | 51.4 / 127 |

### What the machines did

Shares of all eight cores' time, from the kernel's counters. *Sending* is the ledger's system calls, disk writes included, plus interrupts and the tunnel. *Stolen* is time in which the host ran others although this machine
had work. *Paused* is the time in which a probe's sleep of 2 ms lasted over 5 ms.

| Machines | Computing | Sending | Stolen | Idle | Threads awaiting a core | Paused | Disk busy |
|---|---|---|---|---|---|---|---|
| LAN, the five faster nodes | 13 to 15% | 23 to 24% | 3 to 24% | 41 to 60% | 0.2 to 0.6 | 0 to 3% | 23 to 37% |
| LAN, the last two | 10 to 11% | 16 to 19% | **45 to 49%** | 25% | 1.0 to 1.1 | **17 to 20%** | 45 to 47% |
| LAN, the generators | 8 to 10% | 10 to 16% | 2 to 34% | 42 to 79% | 0.1 to 0.3 | 0 to 9% | |
| Sites, the four faster nodes | 12 to 15% | 22 to 25% | 13 to 30% | 36 to 51% | 0.3 to 0.7 | 1 to 8% | 31 to 43% |
| Sites, the last three | 11 to 12% | 20% | **38 to 44%** | 24 to 30% | 0.9 to 1.2 | **13 to 16%** | 43 to 51% |

The ledger computes on one core of eight. No thread is near its limit: the busiest, `consensus`, runs for 36% of the time. An idle node waits for the next message. A typical append on the LAN spends 21 ms in hops and the wait
for echoes, 8 ms in the waits that form groups, blocks and votes, 5 ms in two writes and 3 ms in computing.

### Why the last ones were last

- **A slower machine, and never more work.** On the LAN, the same two nodes were last in 87% to 91% of each phase. Their hosts withheld half of their time. They had the least work, with 1% to 8% of the entries each.
- **Those few entries are the slowest 1%.** The longest step of at least half of them began or ended at one of those two nodes, while it lost 4.4 to 4.9 cores. A node sheds writers only above 2 MB/s, which is 2% of the peak,
  and never sheds the busiest writer. The entries of the best origin of each run had a p99 of 59, 59 and 83 ms, and all entries 93, 166 and 136.
- **Batches are later than their link.** A batch's hop has two to three times the p99 of a proposal's between the same machines, and it was the longest step of 40% of the slowest across sites, often between two healthy machines.
  At 300,000/s it took 55 ms at the median beside 7. The two use different TCP connections, so congestion control is the suspect.
- **Hedges come too late for the p99.** They follow the slowest receipts of the third slowest node, and started after 80 ms.

### The rate at which it breaks

One run on the LAN rose through 225,000, 300,000, 400,000, 500,000, 650,000 and 800,000/s, for 4 s each. The hosts then withheld 36% to 56% from six of the seven nodes.

**It breaks at about 200,000/s.** The cluster committed 204,000, 200,000, 162,000, 195,000, 208,000 and 198,000/s, so it does not collapse. The rest queued in the clients, and failed after their timeout of 10 s.
At 225,000/s the p50 was 198 ms. Batches were late first. Then two nodes fell a second behind, which put three starved machines into every quorum, and the origins ran out of credit.
Even so, every node was idle for a fifth of the time or more, and no disk was busy for half of it.

## The table of the release

The question for separate machines: what do the table, the breaking rate and the ratios to 0.7.0, `enclave-only` and `--max-faulty 1` look like for the release build?

Four other groups of machines ran a8f0ad45 with link-time optimization, which has [the shedding of starved nodes](starved-machines.md), with averaged reports. [The figures of 0.8.0](earlier-figures.md#separate-machines-with-080) have the ratios.
These hosts were less loaded than those above, so **the difference between the two tables is no gain of the code.** The least hop on the LAN was 0.83 ms.

| p50 / p99 in ms | LAN | Sites |
|---|---|---|
| The four runs' samples | 25 / 111, 26 / 56, 36 / 109, 19 / 56 | 35 / 63, 33 / 50, 30 / 50, 31 / 60 |
| **The limit** | **6.0** | **9 / 16** |
| The median run, as a multiple of the limit | 4.3 / 14 | 3.6 / 3.5 |

| Step | LAN: typical | Slowest 1% | Sites: typical | Slowest 1% | Sites at 3,000/s: typical |
|---|---|---|---|---|---|
| The client queues, groups and signs | 3.4 | 12.5 | 3.5 | 9.1 | 0.6 |
| Wait before a hedge or a move, or an answer from another node's batch | 0 | 28.0 | 0 | 0 | 0 |
| Hop to the origin, and its next turn | 3.5 | 19.9 | 3.6 | 10.2 | 3.5 |
| The origin verifies and batches | 0.3 | 1.1 | 0.3 | 1.1 | 0.1 |
| Hop to the leader, which verifies | 3.1 | 8.3 | 3.9 | 8.6 | 3.1 |
| Wait for a proposal | 2.3 | 2.5 | 2.5 | 2.9 | 2.3 |
| Hop to the voter | 2.3 | 4.3 | 3.3 | 3.8 | 3.4 |
| The last batch, and validation | 0.9 | 8.5 | 0.8 | 1.7 | 0.3 |
| Log write | 1.9 | 2.2 | 1.6 | 2.0 | 1.3 |
| Wait for the lock | 1.4 | 1.1 | 3.6 | 4.3 | 4.1 |
| Wait for the previous vote | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| Counter write | 1.6 | 1.7 | 1.5 | 1.8 | 1.7 |
| Hop of the vote | 2.2 | 5.9 | 4.6 | 8.2 | 4.1 |
| The certificate, the origin's own copy and the index | 0.6 | 5.7 | 0.5 | 1.2 | 0.2 |
| The response, its hop and its verification | 2.8 | 11.7 | 2.4 | 7.8 | 2.9 |
| **Total** | **26.7** | **113.8** | **32.5** | **63.0** | **28.1** |

| Phase at the peak | LAN: half | 90% | Last | Sites: half | 90% | Last |
|---|---|---|---|---|---|---|
| Batch verified | 3.8 / 12 | 5.7 / 21 | 9.9 / 90 | 5.6 / 10 | 8.2 / 16 | 10.5 / 38 |
| Proposal received | 1.6 / 6 | 3.0 / 12 | 5.8 / 51 | 2.7 / 6 | 5.4 / 10 | 7.2 / 25 |
| Block validated | 2.4 / 7 | 4.3 / 26 | 8.9 / 140 | 3.6 / 7 | 6.2 / 13 | 9.0 / 47 |
| Log durable | 3.7 / 10 | 6.5 / 35 | 13.6 / 144 | 5.4 / 9 | 7.9 / 18 | 12.4 / 58 |
| Locked | 4.8 / 11 | 6.0 / 17 | 9.2 / 57 | 8.9 / 14 | 10.2 / 17 | 11.6 / 31 |
| Voted | 6.3 / 15 | 9.5 / 42 | 19.3 / 149 | 10.6 / 16 | 12.7 / 26 | 17.1 / 70 |
| Committed | 9.5 / 24 | 10.8 / 34 | 15.6 / 165 | 15.6 / 24 | 17.2 / 27 | 18.9 / 63 |
| Clients answered | 10.1 / 25 | 11.7 / 37 | 16.8 / 167 | 16.3 / 24 | 17.9 / 28 | 19.7 / 67 |

| Machines at the peak | Computing | Sending | Stolen | Idle | Threads awaiting a core | Paused | Disk busy |
|---|---|---|---|---|---|---|---|
| LAN, six nodes | 11 to 16% | 22 to 28% | 2 to 20% | 42 to 65% | 0.1 to 0.6 | 0 to 3% | 20 to 40% |
| LAN, the node that was last in 38% to 45% of each phase | 9% | 21% | **34%** | 36% | 0.7 | **9%** | 45% |
| LAN, the generators | 7 to 10% | 12 to 18% | 3 to 27% | 48 to 78% | 0.2 to 0.4 | 0 to 6% | |
| Sites, the nodes | 10 to 15% | 21 to 29% | 4 to 25% | 41 to 63% | 0.1 to 0.5 | 0 to 5% | 21 to 41% |

On the LAN the last node was again the most starved, but it is no longer behind most of the slowest 1%. For half of those, the longest step was in a generator or on a hop to or from one, while a machine of that step lost 3.2 to 4.4 cores.
For 30% it was a late batch, a hedge or another node's answer, on machines without a pause. Across sites, the last node was most often one of the far site.

**It breaks between 300,000 and 400,000/s.** At 400,000/s, the LAN committed 307,000/s and the sites 290,000/s, in one run each. Batches were late first, one node fell behind, and the origins' credit ran out. Every node was still idle for a third of the time.

## What stands in the way

- **The median is hops.** Six hops and the wait for echoes take 15 of the LAN's 27 ms, at 2.2 to 3.5 ms each beside the least of 0.83, although the machines are half idle. The likely cause is the wake-ups of the tunnel and of
  virtual cores, which I did not time. The protocol has no hop to spare, and [shorter waits](commit-waits.md) for groups and blocks, now 6 ms, gained nothing. So 0.6 times the median of 0.7.0 is out of reach here: even `enclave-only` has 0.8.
- **The ratio to `enclave-only` is the echo round and the fifth vote.** The wait for the lock is 1.4 of the 3.6 ms between them on the LAN, and 3.6 of 5.3 ms across sites. There the five near nodes must all answer twice, or a far node must.
  At 3,000/s the hosts withheld 21% to 29% from three of them, and **the median was 1.14 times that of 0.7.0**, which waits for six votes once. The lock explains 4 ms of its 12 ms over `enclave-only`. The other programs were not traced, so the rest is unexplained.
- **The p99 is starved generators, pauses that are shorter than a move, and single slow connections.** [Shedding](starved-machines.md) removes only a node that stays starved. In this series the LAN's p99 was no lower than that of 0.7.0.
