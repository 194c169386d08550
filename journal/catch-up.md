# Catching up

The first four sections describe the design of 0.2.0. [One transfer mechanism](#one-transfer-mechanism) replaced all of it but the rate.

## The node that stopped committing

After a partition of 3 s on separate machines, one node of seven all but stopped committing in two of three runs, and fell
millions of entries behind. The timed simulation reproduces it at `ad3ee51` with `peak.toml`, `faults/partition.toml` and that
commit's profile `measured`. A trace of the node's pages shows a livelock with three parts:

1. A page's batches went into the pool, which the backlog had filled. They were evicted while the page waited for an earlier
   one, so the page of an honest peer could not be validated: 15 pages in 7 s.
2. A failed page made the node request everything above its committed height again, in case an earlier page had led it onto
   another branch. Meanwhile the waiting pages lost their batches too.
3. Blocks that commit in one round carry a justification only now and then, and that commits an earlier block still. The node
   had validated heights 1,030 to 1,061 and committed none. Each attempt downloaded all of them again to gain about one.

Without the second part alone, the same run's node is current 6 s after the heal, where it had ended 1,353,698 entries behind.

The credit of the ingress then hid the fault, because the pool no longer filled. It did not remove it: a node that is far behind
commits nothing from its pool, so each source reaches its limit and evicts. A page now keeps its own batches until it is validated.
The repetition stays, since only a faulty peer can still cause it.

Wrong guesses: that the node's sending of stale batches starved its own requests (its link was 10% busy), and that having led a
view mattered.

## A slow peer

At most eight pages are requested or waiting, so the slowest of six peers sets the rate. A peer that takes just under the page
timeout of 800 ms holds that at 15 MB/s, by computation, and the peak adds 80 MB/s. While no further page may be requested, a page
now gets four times the duration of the `f + 1`-th fastest peer's last page. Faulty peers cannot lower that below an honest
peer's duration.

## Member signatures

Blocks under a commit certificate need no check of their member signatures. To see what skipping it could gain, the simulation
charged nothing for them. A node had been down for 6.5 s under `uniform.toml`, which has the most signatures per entry. The costs
were those of the verifier without per-key tables.

| Profile | The ledger grows by | The node logs | Without the check |
|---|---|---|---|
| `lan` | 96 MB/s | 213 MB/s | 621 MB/s |
| `measured`, before its calibration | 80 MB/s | 124 MB/s | 140 MB/s |

Catch-up outran the peak either way, so at first it was not built. On separate machines of 4 cores it then gained only 45,000 entries
a second on 150,000.

| Option | Why it lost |
|---|---|
| A page keeps its batches unverified until a later page has a justification | Half of the eight pages would wait for that, and the last ones would be verified on the consensus thread |
| A page is one frame with its certificate | Each peer's read buffer grows to 2 MB and stays there |
| **The serving peer sends a proof ahead of the page** | Chosen. Consensus is unchanged, and a page without a valid proof has its signatures verified |

The first two were only argued. The proof has the headers up to the next justification that covers the page. That costs the peer about a
dozen reads of 16 KiB while blocks commit in one round. A quorum's votes suffice, whether or not they commit the page.

## The rate

Two nodes were down for 4 s under `peak.toml`, on one machine with a healthy p99 of 23 to 30 ms. One run each.

| Design | A node fetches | A log write takes | p99 of each second until both are current |
|---|---|---|---|
| With member signatures, down for 5 s | 440 MB/s | 11 ms | 73, 81, 107 ms |
| Without | 350 MB/s | 14 ms | 74, 93, 108 ms |
| **Without, and 100 MB/s above the ledger's growth** | 190 MB/s | 4 ms | 63, 46, 45, 62 ms |

The signatures do not matter there: all nodes share one disk, and catch-up saturated it. The first and last seconds have the start of the
processes and a leader change. The limit costs time where nothing is shared: an hour of the peak takes 53 minutes, and a day at the
average rate 25 minutes. It is therefore a setting. It does not apply while no batches arrive, because the quorum may then be waiting for this node.

## One transfer mechanism

Shaped links showed four more stalls, and that catch-up, snapshots, history and repairs each had their own timeouts:

| Stall | Cause |
|---|---|
| On a slow link, a node received its backlog many times over and never caught up | A page had 800 ms whatever its length, and a partial one was discarded. The fetcher also requested the same batches every 100 ms |
| Three of four peers had joined from snapshots | An empty page counted as a failure, and enough failures reset the progress |
| A saturated link | Live batches and proposals took the link, and the 1,024 pending blocks evicted the next one. The end of a late page ended a newer request |
| A peer sent one block per 700 ms to a node that had missed an epoch | The first peer that claimed to be ahead was asked until it failed |

`consensus/src/transfer` now serves all four uses. These options were only argued:

| Option | Why it lost |
|---|---|
| Stream a page's batches, and restart a timer with each | One batch of 2 MB takes 12 s on a sixth of 1 MB/s, and a connection is replaced after 2.5 s without a frame |
| Let any peer continue a partial item | An invalid item then names no peer, and two nodes encode one snapshot differently |
| Keep the proof ahead of each page | It cost the server a dozen serial reads, and would be a third of a small page. The recipient now holds blocks until a later justification commits them, which it had to await anyway |
| Always prefer the fastest peer | A peer with a small window never looks fast, so one connection would carry everything |

Blocks that arrive in fragments are hashed on the consensus thread of the node that is behind. Whole ones are hashed by the transport.

### Measured

Real processes on a machine that other work loaded heavily, so only the counts matter.

| Case | 0.2.0 | Now |
|---|---|---|
| A link of 15 MB/s for 10 s, while the ledger grows by 20 MB/s | Committed nothing | Committed 140 MB |
| Seven nodes, 60 ms. 20 MB behind at 1 MB/s | | Stored 94% of the carried bytes |
| 150 MB behind at 15 MB/s, and 250 MB at 250 MB/s | | 99% |
| Four nodes. A snapshot and 6 MB of history at 1 MB/s | | 96% to 98% |

The last three come from `cargo test --workspace --test processes -- transfers --include-ignored --nocapture`. The mechanism has fewer timers
than those that it replaced, and about 900 more lines.

### What the first version got wrong

The tests of `transfer/tests.rs` and the simulator's lagging quorum found each of these. The figures are simulated.

| Mistake | Effect | Rule |
|---|---|---|
| A disconnection suspended the peer that held a long item | With an outage every 3 s, 8 MB cost 39 MB | While no peer serves, none is suspended |
| A refusing peer's request kept other refusing peers from its items | At an epoch's end, the peer without the block always got it, and the peer with it got a height past the end | Only a serving peer's request counts |
| The fetcher stayed on while most peers refused, for a block that no peer has committed | With one server, its duplicates filled the link for 3.6 s | The fetcher is off, and a refusing peer is sent the certificate |
| A transfer started at once only if the very next block was missing | A restarted node had that block in its log, and the fetcher requested all 12 MB more than once | Any missing height starts it |
| A peer that withheld only the last fragment looked almost done | Each cost the whole timeout | A request's remaining time is at least its age |
| The node that the quorum needed joined the others' timeouts | Views failed throughout the transfer, and their timeout had reached 1.6 s when it could vote | It defers that (V1) |
| After a pause, the transfer kept following the certificates | It duplicated the live traffic. On a link of twice the load, 4 of 8 runs were still behind at their end | It stops at the last missed proposal |
| Fixing that by a fixed last height, with no pause while all is requested | A saturated link was never paused, and stored 4% of what it carried | The pause depends on the transfer's duration alone |

Pausing the batches alone would not do. By computation, the proposals and votes of 1,000 blocks a second exceed 1 MB/s.

## Uncommitted batches on a slow link

A transfer runs only toward a certificate. If the quorum needs the node on the slow link, no certificate is ahead of it, so it
fetches batches. Every offer and every fetch timer requested them again, and the copies queued faster than they arrived. On real
processes, 3 MB did not commit within 60 s at 1 MB/s. The table is simulated, with seven nodes of which two are down.

| Burst and link | Before | The requester repeats only without progress | The holder sends no second copy in flight |
|---|---|---|---|
| 40 MB at 6 MB/s | 21.7 s | 9.2 s | 9.4 s |
| 2 MB at 1 MB/s | 18.4 s | 10.2 s | 10.2 s |
| 10 MB at 1 MB/s | Over 150 s | 57 s | 34 s |
| 2 MB at 200 kB/s | Nothing in 150 s | 80 s | 49 s |
| 3 MB at 1 MB/s, four real processes | Over 60 s | 27 MB carried | 13 MB carried |

The holder's rule stays, as a bound on what a faulty requester gets. With it alone, each holder still sent one copy.

### One copy

The requester must tell a queued batch from a withheld one, and a batch of 2 MB gives no sign for 2 s at 1 MB/s.

| Option | Result |
|---|---|
| Postpone fetches while any batch arrives | Not built. Batches always arrive under load, so a dead origin would cost more |
| Fetch batches with a transfer | Not built. The origin's broadcast is already in the socket, and would be the second copy |
| The transport reports incomplete frames, and probes measure the link | Chosen. Simulated, 2 MB take 2.5 s at 1 MB/s, and 10 MB take 12.5 s. The padding adds up to an eighth |

Three guesses were wrong.

- **That copies of batches were the only waste.** Without any, four real processes still carried 6.8 MB for 3 MB. The writer hedged
  every submission of 250 kB, and another origin batched it again. Charging hedges by their bytes gave 3.6 MB. Each writer's first
  hedges remain: 8 to 80 simulated writers with one such submission each added 25% to 260% before that change, which does not apply to them.
- **That a probe's bytes over its time measure the link.** At a round trip of 60 ms, a peer that sent 60 kB/s then delayed a fetch by
  seconds in a unit test. Subtracting seven eighths of the lowest round trip gives 73 ms, and 476 ms at 1 and 5 MB/s. At a round trip of 1 ms it is 11 ms.
- **That the lowest round trip is always low.** A restarted node's only sample can have waited in the queue, which inflates the capacity.
  Samples from a saturated link are now left out.

### What a faulty peer gains from saturation

At first a saturated node also deferred its timeouts, and a peer's backlog counted up to 40 MiB. In the simulator, one faulty peer that sent
padding at 1 MB/s then stopped appends for the whole 20 s of the test: as the leader, or while the needed node lacked one batch.

| Option | Result |
|---|---|
| Defer timeouts without a limit, for 1 s per view, or not at all | Seven real processes on a busy machine, one run each: 6 MB at 1 MB/s took 8.3, 7.8 and 8.1 s with killed peers, and 10.0, 9.0 and 9.6 s with slow ones. The deferral was removed |
| Remove the saturation rule | The simulated link was one queue, where no proposal overtook its batches, so the rule looked useless. With priority for control messages, the useful share is 33% at worst without the rule, and 73% with it |
| Count 3 MiB beyond the batches that blocks need | Chosen. One batch of 2 MiB is the least, because a frame shows nothing until it is complete |

### Faulty leaders after a burst

With two connected and silent peers, a simulated burst of 10 MB at 1 MB/s ended up to 8 s after its transfer, and up to 7 s with the deferral. The views that
fail during the burst raise the timeout to 4 s, which each of those leaders then used.

Each cell is the longest time from the transfer to the last commit in 20 simulated runs of one seed: 6 and 10 MB, five pairs of faulty nodes,
with and without priority for control messages. Its two figures are for round trips of 0.4 and 60 ms.

| Design | The peers send nothing | They send only timeouts | Verdict |
|---|---|---|---|
| Before | 10.5 s, 6.4 s | 7.5 s, 5.5 s | |
| The backoff doubles every third failed view | 2.6 s, 4.8 s | 3.3 s, 3.6 s | Still grows with the burst, and adapts three times slower |
| At most three doublings | 2.0 s, 3.0 s | 2.5 s, 3.4 s | A delay above 800 ms that the round delay misses would stop commits for good |
| **No backoff for a leader without a timeout since the last commit** | 0.5 s, 2.9 s | 7.5 s, 5.5 s | Chosen |
| The same, and no round delay for that leader | 0.7 s, 3.7 s | 7.5 s, 5.5 s | No gain. The guess that late acknowledgements caused the 2.9 s was wrong |
| The chosen one, and offers without the backoff | 0.5 s, 2.3 s | 7.2 s, 5.1 s | The worst useful share falls from 77% to 59% |

The backoff itself remains the bottleneck. To the other nodes, a voter that is still receiving looks like one with a long delay, which
needs the backoff. If they took its word for the difference, a faulty node could hold the backoff down.

### Three causes that other schedules showed

Format version 3 gave the two tests of silent leaders new schedules, and both failed. Other seeds showed that version 2 fails them too. Each row is simulated: 10 MB at 1 MB/s, five pairs of silent nodes, two round trips,
with and without priority for control messages, both versions, and four or six seeds. The tests and their limits are unchanged.

| Change, each with the kept ones above it | Runs that miss the target | Cause |
|---|---|---|
| None | 9 of 160 | |
| A batch that this node offers counts as needed | 4 of 160 | No block named a batch of 2 MB, and the peers' offers came after it. Its sender's next batch then passed for a flood, so the node fetched three batches three times: 24 MB for 10 |
| Not kept: at most 25 ms of saturation after the backlogs have drained | 5 of 160, all others | The guess was that this wait only idles the link. With priority for control messages it bridges real gaps, and the link carried 14 to 15 MB |
| Own batches of earlier views are offered to the leader at its first commit | 1 of 160 | The slow node led and lacked them, and no offer came for the 4 s of the backoff |
| A silent leader gets three round trips instead of six | 1 of 240, with six seeds | Two silent leaders took 0.8 s of the 2 s that the target allows |

The remaining run ends 0.7 s late, and was not traced.

### Many writers that hedge

The useful share of a link of 1 MB/s, simulated with two nodes down and one submission per writer, without and with priority for control messages.
One run each.

| Design | 8 writers of 250 kB | 40 of 250 kB | 200 of 50 kB | Cost, by argument |
|---|---|---|---|---|
| **Unchanged** | 41%, 40% | 56%, 75% | 66%, 60% | |
| A submission's own bytes delay its first hedge, like a debt | 48%, 69% | 63%, 70% | 66%, 60% | A silent node holds a long submission for 1.5 s instead of 28 ms |
| From the third standby on, the writer sends only a query | 65%, 64% | 85%, 80% | 89%, 70% | A writer whose first three nodes have lost the submission never resends it |
| A node holds a submission while a peer's uncommitted batch has it | 85%, 84% | 87%, 79% | 89%, 74% | An origin that withholds its batch from the leader alone disables the hedge until the standby offers that batch |

Only the last reaches 70%. Its prototype searched the pool from the simulator's host, which the append stage of a real node cannot do,
because another thread owns the pool. It needs an index of every peer's submissions, on the path of each healthy append, and was not adopted.

### Which probes are sent

One byte less in the clock announcements made two scripted tests fail, and a dummy byte made them pass again. Both had depended on the phase of the padded probes.

| Cause | Change | Result |
|---|---|---|
| A node that followed 2 MB/s on a link of 4 MB/s counted as saturated, and requested 879 kB of padding, although it lacked nothing | A probe above 128 KiB waits until a fetch is deferred | Its highest lag fell from 55 entries to at most 3 |
| After a transfer, two consecutive probes went to the two silent peers, and the next was due 1.3 s later. Padding passed for saturation for 5 s | A padded probe goes to a peer without an open one, if there is any | With the first change in place, 1 of 60 runs with delays around 30 ms misses the target, where 2 did. That is too few to show a gain beyond the traced run |

### Padding during catch-up

A node was 6 MB behind at 1 MB/s, and two peers sent padding. At 20% of the link's rate, the node stored as little as 62% of all carried bytes.
The guess was that the padding explained all of that. But the commit also came up to 3.9 s after the transfer. The probe intervals had doubled throughout it,
while each probe waited behind pages and measured too little, so the padding then passed for saturation. The intervals now restart after the transfer.
Each cell covers four simulated runs.

| Padding | Stored share of the other bytes, before | After | Longest wait after the transfer, before | After |
|---|---|---|---|---|
| 20% | 85% to 92% | 93% to 94% | 3.9 s | 0.5 s |
| 50% | 81% to 89% | 91% to 93% | 0.6 s | 0.7 s |
| 80% | 65% to 69% | 72% to 83% | 2.0 s | 4.2 s |

The figures after the change are of its first version, which restarted the intervals after every transfer. That left a node that no quorum
needed 6 entries behind the live traffic, where its test allows 3. The restart now applies only if the ledger has stopped growing.

### Resuming between sites

With 60 ms between all nodes, a restarted node waited `REJOIN_TIMEOUT` after its transfer, and views then failed at the minimum
timeout of 100 ms, because every round delay had expired. The wait now overlaps the transfer if the others are visibly failing, and a new
view gets six of the lowest round trips. The simulator's liveness check no longer allows 20 extra round trips. The two were not measured apart.

## A batch storm that looked like a slow transfer

Six of 198,200 fresh seeds missed the liveness limit, all with a node on a link of 1 MB/s. The first guess was the known cost of
duplicate fetches. A trace showed 3,300 short batches from the leader in 0.8 s instead. Its own batch repeated an entry of an
uncommitted block, so it discarded the batch. Its ingress saw no commit of that entry and batched it again, and so on until the
block committed, which the storm delayed. On fast links the commit came within milliseconds and hid the loop. Now only committed
state discards an own batch, at the leader as at every other node, and all six seeds pass.

## A rate that follows the commit latency

**Problem.** The fixed 100 MB/s above the growth needs 26 s for an outage of 30 s at the peak, on any hardware. On a busy disk the same rate raised p99 to over 70 ms.

**Design.** The node that is behind has paused the live traffic, so it cannot see the latency itself. It asks the peer that it polls for a certificate anyway, and
adjusts its rate multiplicatively. The age of the polled certificate would need no message, but it includes the asker's own queues, which a catch-up fills on purpose.

Simulated on `lan`, two nodes that were down for 6 s at the peak are current after 2 s instead of 5 s, with a p99 of 21 ms instead of 20.

**One machine cannot show it.** On a quiet 32-core machine, the disk slowed down after 15 to 26 s of the peak in all six runs, before the nodes returned. With five nodes running, p99 rose from 14 to
between 60 and 140 ms, and from 25 to about 100 ms with 0.7.0. Neither version was current within 15 s, and both had seconds of latency. 0.7.0 failed about 140,000 appends in two of three runs, and this version none.

**Question for separate machines.** With a disk for each node, is a site that returns after 30 s current within 10 s, and what does that cost the appends? And do 9 nodes carry the peak through the loss of three?

**Answer.** Nine 8-core machines and three generators ran each case twice, with a build without link-time optimization. They had no spare capacity that day: p99 was 70 to 200 ms before any fault, and one run of nine
nodes reached 570 ms. No append failed in any run. Nine nodes kept a p99 of 130 to 800 ms after losing three. The returning site was still 2.3 and 0.8 million of 4.5 million entries behind after 18 s, and one run ended with seconds of 1 to 2.3 s,
for a reason that was not examined. So the target of 10 s is met only in simulation: 8.5 s on `lan`, with p99 at most 14 ms.

## What limits a returning site

**Question for separate machines.** Is it the rate's feedback, the returning node, or its sources? Fixed rates of 300 MB/s and without a limit separate the three. One machine cannot:
its disk would write seven copies of the peak and two of the gap.

**The roofline.** To be current in 10 s, a node takes 2.25 GB and the growth of 0.75 GB: 300 MB/s, or 600,000 entries a second. It repeats no member signature. It must hash and index each entry, because nothing else ties a page
to its certificate. Measured at 1.15 million a second, an entry costs 1.25 µs on the two `catch-up` threads, 0.35 µs on `consensus` and 0.27 µs on `committer`, so those threads allow 1.6 million. Each of five sources sends 180 MB/s more, for a third of a core.

**Answer.** Machines of 8 cores, without link-time optimization, and one run per row. The healthy p99 was 60 to 200 ms, and no append failed.

| Machines | Rate | The two nodes are current after | Entries a second, in thousands | p99 meanwhile |
|---|---|---|---|---|
| With AVX-512 | Feedback | 7.8 and 10.0 s | 570 to 1,150 | 102 to 151 ms |
| | 300 MB/s | 9.0 and 10.3 s | 560 to 820 | 126 to 1,229 ms. It rose before the nodes returned |
| | No limit | 6.0 and 10.5 s | 840 to 1,240, and 490 to 800 on a machine whose host withheld two cores | 84 to 254 ms, as before |
| Others, without | Feedback | Not in 14 s | 200 to 780 | 58 to 240 ms |
| | Feedback | Not in 14 s | 160 to 830 | 87 to 877 ms, highest at the lowest rate |

So the transfer suffices, and the feedback is the limit. Its baseline is each peer's lowest report, and these machines vary by more than its factor of 1.5 by themselves. The rate then falls to its minimum, which gains the appends nothing.

One shared disk shows the opposite. After a restart of 1 s, the rate reaches 460 MB/s within the 0.55 s of the catch-up, the slowest receipts rise from 30 to 55 ms, and the view change follows on the busy disk and takes 30 to 45 ms instead of 10.
That second has a p99 of 48 to 83 ms. With a fixed 25 MB/s, p99 stayed at 27 ms, and the nodes were not current in 4 s. Both point to a controller that compares the latency with and without its own traffic. It was not built.

**Voting before the gap is filled** was rejected on paper. A returning node could adopt a snapshot (J2) and fetch the gap as history. The same bytes would move, each restart would add a part to its log and archive for good,
and it would lack the chain of its last vote, which it needs to report if the quorum then depends on it (R3).

**Two slow disks.** With two followers limited to 20 MiB/s and 200 operations a second, in one run, no append failed and the leader stayed. p99 rose from about 65 ms to between 760 and 1,565 ms for three generators, and was 120 ms after 7 s.
Such a node commits until 64 MiB wait for its log, and then lags more and more. The likely cause of the delay is that its writers wait for a late receipt that was requested after the first one.

**Nine nodes.** On separate machines, each of the three sites was killed in one run at the peak, and no append failed. p99 was 72 to 168 ms in the two seconds before, and 68 to 590 ms afterward, with medians of 59 to 116 ms over each run.
Three earlier runs gave no report, because the script had lengthened their workload beyond their time.

## A stall that only the model had

A batch interval of 2 ms made `silent_leaders_do_not_get_the_backoff_of_a_burst` fail in one of its ten cases: the link carried 14.3 MB for a burst of 10 MB, against 11.2 to 12.2 MB in the others.
The model added the time of prioritized control messages to the end of its queue. After 1.7 s of transfers that was a gap of 148 ms without a batch's byte, and the node fetched 4 ms before the gap ended.
A real link interleaves those messages. The model now slows the following packets by that time, so the link carries the same bytes in the same time. The test and its limits are unchanged.
A link that really stalls between frames remains a known issue.
