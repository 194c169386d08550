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

Catch-up outruns the peak either way, so it was not built. A page's blocks are certified only by later blocks, so the serving peer
would have to add the linking headers and a certificate, and batches would have to reach consensus unverified.

## Open

On one machine, two nodes that catch up raise everyone's p99 from 30 to between 72 and 92 ms for 2 to 3 s, probably because they
share its cores and its disk. Simulated separate machines show no such rise. Pacing the pages was not tried.
