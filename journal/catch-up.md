# Catching up at the peak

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
