# The peak with envelopes and followers

**Problem.** With a recipient, a key and a reference in every entry, and 400 followers, p99 was 6.6 s on a busy machine. The aim is 50 ms to the sender, and 20 ms
more to the recipient. **It is missed**, also after the [second attempt](#the-second-attempt). Unless stated, figures are from an idle machine of 32 cores without IFMA, which runs 7 nodes and the generator, at
150,000 appends/s of `workloads/envelopes.toml`. Latencies are p50 / p99 in ms.

## Where the time goes

One run of 6 s each. The last columns are cores.

| Entries have | Sender | Recipient | All | Nodes' read threads | Generator's runtimes |
|---|---|---|---|---|---|
| A recipient and a reference | 12 / 20 | | 20.1 | Under 0.5 | 0.5 |
| Those and a key | 31 / 66 | | 24.3 | 4.6 | 4.8 |
| The same, and a second writer repeats 0.1% | 34 / 84 | | 24.7 | 4.7 | 5.0 |
| A recipient, a reference and 400 followers | 16 / 30 | 45 / 177 | 25.5 | 4.8 | 4.3 |
| All of them | 61 / 180 | 131 / 460 | 25.1 | 6.3 | 6.3 |
| The same, with pages 14 ms apart in place of 8 | 63 / 187 | 128 / 349 | 25.4 | 6.4 | 6.3 |
| The same, 20 ms apart | 60 / 174 | 129 / 348 | 25.3 | 6.3 | 6.5 |
| 14 ms apart, and read threads at normal priority | 66 / 175 | 101 / 270 | 25.2 | 7.0 | 6.6 |

The machine saturates at about 25 cores, and no symbol of a profile has 2%. The wrong guesses were the read threads' priority and the followers' interval.

## Roofline

A round of keys and a page of an inbox each cost 3 requests, whatever they carry. With Zipf's law over 400 members, a cycle of `T` seconds gives
22,830 × ln(1 + 400 / (22,830 `T`)) cycles a second. The aim allows about 25 ms for both, which is 12,000 rounds and 12,000 pages, or 72,000 requests a second. At about
135 µs for both ends, those take 10 cores. The rounds' submissions take 4 more, and the work per entry about 15, as estimated from the profile. That is 29 cores
of the 25, and queues stay short only below about 22. So tuning cannot meet the aim on this machine. These designs would remove the requests, and were not built:

| Option | Why not |
|---|---|
| The header commits a tree of each recipient's count | One node proves a page, and could push it. It changes the agreed state, snapshots, the audit and both verifiers |
| Execution keeps the keys of the last seconds, and a submission states the length of its lookup | No round waits for the previous one. It changes the submission and the agreed state |
| A writer keeps its member's keys, and looks none up | It must first read a week of its stream. It would only flatter a benchmark that starts with an empty ledger |
| Deliver a page before its confirmation | A consumer that stores its position could skip an omitted entry for good |
| Overlapping rounds | More requests, and a busy writer would never let a second gateway commit |

## Changes

Three alternating runs of 10 s. The host withheld several cores during the first of each, in which the followers fell behind and received 71% to 86%.

| Build | Sender | Recipient |
|---|---|---|
| ab03e22a | 867 / 3,623; 234 / 668; 212 / 1,335 | 626 / 6,423; 204 / 616; 179 / 1,414 |
| Now | 106 / 467; 52 / 157; 54 / 890 | 208 / 6,599; 88 / 277; 96 / 924 |
| Now, with spaced cycles | 102 / 265; 47 / 784; 47 / 175 | 183 / 6,320; 80 / 790; 81 / 281 |
| Now, at 75,000/s; at 30,000/s. One run of 5 s each | 30 / 60; 15 / 56 | 38 / 96; 19 / 379 |

Much of the gain is the generator's: its 4 threads were saturated by keyed appends, and it now has 10, with one task per connection. These product changes were not
timed separately: a lookup locks the index once and bypasses the member's other reads, receipts of a page share their upper paths, a writer yields briefly to one
that has appeared once, and a writer that only repeats keys no longer asks a quorum. The runs with a p99 near 800 ms are unexplained.

*Spaced cycles* wait 8 times the queueing delay of their last requests, up to 40 ms. The median fell by 3% to 14%, p99 showed no gain, and a network's jitter would
look like a queue. The commit "Space keyed rounds and inbox pages while requests queue" has it, and the next one removes it.

## Reads

The same machine and alternation, on a ledger of 759,000 entries.

| Measure | ab03e22a | Now | Change |
|---|---|---|---|
| `read`, entries/s | 443,000 to 485,000 | 671,000 to 715,000 | A pipe of 1 MiB. Alone it took 593,000 to 630,000 to between 637,000 and 787,000, on the busy machine |
| `export` | 532,000 to 588,000 | 651,000 to 721,000 | The same |
| `read --follow` | 450,000 to 514,000 | 669,000 to 735,000 | The same |
| Old receipts through one gateway, 64 callers | 6,700 to 7,100/s, 47 kB | 8,100 to 8,600/s, 30 kB | Linked headers prove the time, so one node reads in place of three |
| A cold inbox with 5% of all entries; with 0.2%. One run | 9,400/s; 5,500/s | 38,900/s; 7,400/s | Nearby entries share a read |
| Bulk appends to one stream through the gateway | 161,000 to 165,000/s | 168,000 to 175,000/s | Fewer allocations per proof, among others |

Receipts were expected to triple. The three nodes had worked in parallel, so only their CPU time fell, from 1,330 to 800 µs. One key has 8 reads in a node's pool, and
each takes about 1 ms, which explains the rate. Untried: spreading a client's concurrent reads over its `f + 1` connections.

## The second attempt

It added [pushed pages](inbox-push.md), [overlapping rounds](keyed-overlap.md), key filters that stay in memory, reused memtables, and lookups of up to 500 keys on the framed connection.

### Where the time goes

Cores by thread, as medians of three runs of 6 s on the idle machine. *Before* is the same build with pushing and overlap switched off. The limit counts 14,400 rounds and 14,400
pages a second, which is a cycle of 20 ms. A message takes 15 µs at each end, an entry 2 µs at each end of an inbox, and a key 0.3 µs on each of three nodes. Those costs are estimates.

| Threads | Before | Now | Limit |
|---|---|---|---|
| The nodes' read connections and read pools | 6.6 | 6.6 | 2.4 |
| The clients' runtimes: rounds, outcomes and followers | 6.6 | 6.1 | 2.2 |
| Appends: the nodes' `payload`, `consensus` and `append`, and the clients' writers | 8.2 | 8.9 | As for plain appends |
| Making the entries | 1.3 | 1.3 | |
| All, of about 25.5 that the machine gives | 25.6 | 25.8 | About 18 |
| TCP segments a second | 280,000 | 313,000 | |

The machine stays saturated: a cheaper cycle becomes a shorter one. A keyed append takes about 48 ms, where a plain one took 12 ms. The lookup and the wait for a round explain about 12 more, and the rest is presumably the wait for a core.
A profile of the read threads and runtimes, on the busy machine, gives 30% to the kernel, 7% to allocation, 6% to TLS, 6% to SHA-256, 5% to timers and 3% to the envelope index. The rest is spread
over thousands of symbols, and looks like cache misses on the state of 2,400 connections. **That stands in the way:** each member needs six messages per round and three per page, and a
message costs about three times its estimate. On an old ledger the key filters also exceed memory, which [no run has measured](envelope-index.md#open).

### Each change

Three alternating runs of 6 s, of one release build with switches. Each row includes those above it.

| Change | Sender | Recipient |
|---|---|---|
| Single rounds, and requested pages | 66 / 624; 54 / 255; 52 / 411 | 117 / 662; 83 / 293; 80 / 438 |
| Pushed pages, 16 ms apart | 45 / 311; 42 / 445; 39 / 208 | 64 / 331; 59 / 455; 56 / 238 |
| Two rounds overlap, 16 ms apart | 51 / 425; 46 / 257; 46 / 318 | 73 / 441; 65 / 295; 66 / 345 |
| Lookups accept nodes that are behind | 55 / 711; 48 / 271; 45 / 217 | 76 / 728; 69 / 294; 65 / 252 |
| Rounds 24 ms and pages 22 ms apart | 40 / 231; 41 / 302; 36 / 288 | 62 / 260; 65 / 323; 58 / 298 |

Pushing gains 12 ms for the sender and 24 ms for the recipient. **Overlap loses 4 ms here**, because it makes more rounds, and there is no late node to avoid. Rounds are now 24 ms
apart, and pages 16 ms. The changes to the index and the frame limit were not timed alone. In a profile, the read threads' samples in the index fell from 4,500 to about 2,000.

**A wrong guess** was that cheaper requests would shorten the tail. It comes from the second writer, which repeats 0.1% of the keys: on the busy machine, p99 was 230 ms without
it and 5,554 ms with it. At first it seems to have won every race against the busiest member's long rounds, which stalled that member for whole runs, as in 96e092ba. That probably explains the earlier
runs near 800 ms. Rounds after a conflict now start with 128 keys. Then it requested turns for keys that the other writer had in flight, which waited 200 ms in vain. A writer that
mostly repeats now waits 1 s first. All rows above precede that change. One pair of runs on the busy machine, with real-time priority, gave 166 / 2,791 before and 152 / 483 after.

### Formats that were not changed

| Option | Why not |
|---|---|
| The header commits each recipient's count | After pushing, it would save two short messages per page: about 0.9 cores by the estimate above. It puts parsing and hashing on the commit path, and a proof's sibling hashes would reveal other banks' counts unless salted |
| Execution keeps recent keys | Older keys still need the lookup, which is the cost. The writer's own recent keys give the overlap without agreed state |
| The ingress looks the keys up | A faulty ingress could submit regardless. Voters would have to check, so a node could not vote before it has indexed a week |

### Separate machines

The question: with 7 nodes, the senders and the 400 followers on machines of their own, how much do keys and inboxes add to plain appends, and does overlap reduce that?

Twelve machines of 8 cores: 7 nodes, 3 senders and 2 followers, with round trips of 2 to 4 ms and clocks set within about 1 ms. **The hosts withheld up to 5 of the 8 cores** of three to five machines at a time.
Three alternating runs of 6 s.

| Build | Sender | Recipient's median |
|---|---|---|
| No keys and no followers | 49 / 127; 29 / 84; 34 / 94 | |
| 96e092ba | 495 / 6,742; 174 / 837; 543 / 5,239 | 1,155; 275; 989 |
| Pushed pages | 492 / 5,329; 142 / 3,197; no report | 575; 181; 510 |
| Those and overlap | 342 / 5,919; 150 / 1,915; 317 / 4,747 | 473; 204; 626 |

No machine used more than 5.1 cores, so they waited. A plain append waits for the fastest quorum, and a lookup waited for the slowest of three fixed nodes to commit the writer's last
receipt. That was the guess behind letting lookups accept nodes that are behind, and a second cluster of the same kind **did not confirm it**.

| Build | Sender | Recipient's median |
|---|---|---|
| No keys and no followers | 45 / 302; 28 / 54; 27 / 50 | |
| 96e092ba | 223 / 4,612; 150 / 6,476; 109 / 6,087 | 371; 253; 152 |
| Pushed pages | 118 / 3,791; 127 / 2,791; 75 / 2,269 | 145; 166; 117 |
| Overlap, 24 ms apart | 198 / 3,416; 150 / 2,605; 110 / 889 | 263; 222; 135 |
| Lookups accept nodes that are behind | 273 / 2,583; 240 / 2,056; no report | 581; 348; 457 |
| A writer that mostly repeats requests a turn later | 118 / 1,868; 117 / 1,953; 124 / 3,289 | 178; 148; 174 |

The withheld time changed by the run, and one node's machine did not report its CPU time. Pushing is the only clear gain. Overlap and its two additions together are level with single rounds in the median, and
their p99 is within the noise. They remain for commits that are slow and machines that are not, such as across sites, [where the median falls by 13% to 31%](#slow-commits). `MAX_ROUND_COUNT` of 1 and a `RETENTION` of 0 turn them off.
Untried: replacing the slowest of a lookup's three nodes, and longer turns for a writer with a backlog.

### Slow commits

One gateway appends keyed entries of 500 bytes at random times, for 5, 3 and 2 s at the three rates. `--shape-links` gives the 7 nodes round trips of 20 ms, and adds none for the client.
Three alternating runs of whole release builds, so the gain is not that of the overlap alone. **The machine was not idle**: other work kept its load average near 430.

| Appends/s | 96e092ba | a8f0ad45 |
|---|---|---|
| 20 | 81 / 124; 84 / 119; 77 / 112 | 64 / 123; 58 / 108; 61 / 125 |
| 200 | 94 / 130; 90 / 124; 87 / 120 | 77 / 104; 76 / 102; 75 / 108 |
| 1,000 | 109 / 148; 106 / 151; 105 / 166 | 85 / 138; 82 / 112; 80 / 110 |
| The median of plain appends, in the same runs | 55; 55; 53 | 55; 55; 54 |

The median falls by 12 to 26 ms. At 20 appends/s, p99 does not improve. Three earlier pairs decide nothing: the other work moved the plain median between 62 and 427 ms, and three
of those runs outlasted the links' delay. Their keyed medians were 99 to 1,203 ms for 96e092ba, and 38 to 1,022 ms for a8f0ad45.

### Several gateways

`measure_envelopes.py` with `gateways=16 gateways=256`, in three alternating runs at a load average of 200 to 410. Each pair is the appends/s of one gateway, and of two in round robin.

| Callers | 96e092ba | a8f0ad45 |
|---|---|---|
| 16 | 497, 468; 577, 555; 532, 518 | 536, 552; 659, 596; 523, 582 |
| 256 | 3,109, 2,773; 4,003, 3,664; 3,487, 3,098 | 3,872, 4,170; 3,924, 3,496; 3,963, 3,930 |

Two gateways keep 89% to 111% of the rate of one, and kept 89% to 97% before. The aim is half. The busy machine lowers the rate of one gateway, so an idle one may give a lower ratio.

Round robin hides starvation, because every caller soon waits at the starved gateway. Here 16 callers stay on each gateway for about 20 s, and links are delayed by 120 ms, so a commit takes about 0.5 s.
One run each, with both builds running at once. The figures are each gateway's commits, and in parentheses its timeouts after 10 s.

| Gateways | 96e092ba | a8f0ad45 |
|---|---|---|
| 2 | 257; 32 (16) | 292; 120 |
| 3 | 273; 32 (16); 0 (32) | 177; 142; 114. In another run 130; 113; 83 (15) |

Requested turns help, and do not end starvation. In fault tests whose commits took seconds for lack of CPU time, one of three gateways committed no single append for 57 s, and one with a timeout of 1.5 s for 91 s.
The likely cause is that a writer yields for at most 200 ms, whatever a lookup and a commit take. Untried: a wait that grows with the duration of its own rounds.

### Reads

One thread of one node encoded and encrypted all pages, and was busy for 70% of a read. A client now sends at most 4 concurrent reads to a node before it uses the next of its `f + 1`.
Three alternating runs on the idle machine, with 759,000 entries.

| Per second | One node | Spread |
|---|---|---|
| `read` | 641,000; 675,000; 716,000 | 821,000; 923,000; 850,000 |
| `export` | 617,000; 688,000; 702,000 | 919,000; 1,018,000; 946,000 |
| `read --follow` | 654,000; 744,000; 721,000 | 818,000; 994,000; 898,000 |
| Old receipts, and their p99 in ms | 7,878 (12.1); 9,196 (9.4); 8,440 (11.4) | 13,444 (12.2); 13,207 (11.1); 12,097 (13.5) |

The command's main thread is next: on the busy machine it spent about 80% of the time in writes to the pipe. To `/dev/null`, `read` gives 909,000 to 1,047,000.
