# What faulty nodes can make the others log and wait for

## Problem

One faulty node could do each of these, without any evidence against it:

| Attack | Why it worked |
|---|---|
| Send committed submissions in new batches, named by a block of a distant view | A batch that any pending block named bypassed the skip quota, and then became proposable |
| As leader, repeat one batch in every block | No rule limited skipped bytes in a block |
| Send the leader batches in other nodes' names | Lateness was charged to the origin that a batch claims |
| As leader, propose on time and delay the second round | Followers timed proposals only, and the view timer was four times a latency that the leader set |
| As a member, follow an invalid submission with a valid one | The leader held the whole shared batch for 1.5 view timeouts |

## Skipped bytes

| Option | Why it lost |
|---|---|
| Keep the quota. Origins sign their batches, and awaited batches go to a separate allowance | A signed batch can be replayed by anyone once it has left the cache, and is then charged to its honest origin. Closing that needs an expiry height or a nonce window, and each lets a faulty origin make the leader refuse a batch that the followers accept and blame it for |
| Keep the quota per sender and origin | Each node counts by itself, so a faulty origin gets one quota per honest node that forwards for it. A member that sends every submission to all nodes exhausts honest origins' quotas. It does not bind a leader at all |
| Forbid a digest twice in a chain | A new nonce makes a new digest |
| A batch must append a quarter of its bytes | Chosen |

All four were worked through on paper, and only the last was built. It has no state, so there is nothing to frame, cap or
replay, and every node reaches the same verdict. It needs neither signatures on batches nor a second pool. The leader already
executed each block to compute its header, and now does that batch by batch. A quarter admits traffic in which everything
is sent twice, with room to spare.

The rule cannot be one of plain validity: old ledgers have such blocks, and an upgrade may find one uncommitted in three
logs of seven, where refusing it would leave no quorum for any base. It therefore yields to a certificate, and to older views'
blocks while views keep failing. A faulty node can use that opening for at most 64 blocks.

With the rule removed from the leader and the followers, the invariant `WastedBytes` fails in 85 of 200 seeds at 4 nodes. With it removed
from the followers alone, two `replay-batches` leaders made a node log 519 KB for 144 KB appended in 4 simulated seconds.

Where relays forward batches, tags authenticate the origin: see `large-clusters.md`.

## Batches that wait

A node used to send a stale batch to all peers, up to 2 MiB per 20 ms, exactly when the network was congested. It now offers
the digest. The difficulty is blame: the leader may drop a useless batch, so a follower must never blame it for one. The effect
of a source's oldest batch on the committed state can only shrink, so a follower blames only while that effect is
unchanged since its offer.

Wrong guess: that this covers batches of control records. The state does not show that one is committed, and 7 of 1,500 seeds
never became idle, because one node kept offering a rejoin record that the leader had in its cache. Letting such batches expire
hid most of it: in 2 of 2,000 seeds at 7 nodes, two nodes fetched the batch back from each other forever. The leader now commits
an offered one again, which the pacing of rejoin records bounds.

The leader has one queue per source, sorted by nonce. That replaced the reorder buffer with its table of up to a million
streams, and the list of deferred batches. A batch is queued under every node that delivers or offers it, because a faulty node
could otherwise deliver an honest batch first and park it behind its own.

### Gaps

The first version waited one round delay for a missing predecessor, and then proposed the batch or dropped it as useless. That
was a regression, which only the timed simulation showed. Simulated on `measured`: 31 nodes at the peak, 10 killed, timeout 3 s.

| Version | Failed appends | Leader changes | p99 in the later seconds |
|---|---|---|---|
| Before the rewrite | 0 | 0 | About 95 ms |
| Successors of a lost batch are dropped | The busiest member's whole rate | 5 | Timeout |
| They wait aside for the origin's next batch | 1,759 in 4 s | 1, for the killed leader | 1.4 to 1.7 s |
| The same without the rule for late sources | 0 | 1 | 1.3 to 1.5 s |
| They wait aside, and a gap holds its source for four round delays | 0 | 1 | 89 to 91 ms |

A dropped successor was offered again only a view timeout after its creation, by when its own successors had been dropped. And
a large batch that goes through a pseudorandom node overtakes its predecessor by more than the leader's own small batches take.

## Judging the leader

The commit latency cannot be the yardstick, since the leader sets it. Peers now acknowledge one batch per 50 ms of each
origin, with their vote latency. The fourth fastest of six is a delay that neither the leader nor two faulty peers can raise.

| Wrong guess | Finding |
|---|---|
| A slow commit counts for its own delay, and time forgives a fifth | At one batch a second, delays under 200 ms never added up. A commit now stands for the time since the previous one, up to 100 ms |
| A node that hears the leader is not cut off | In 1 of 1,500 seeds a node lost the votes of a commit, and a leader that delays certificates never sent one. It now also polls its peers when an offered batch stays uncommitted |
| Views that rejoin records end raise no limit, so the records are harmless | Two nodes ended views until their own turn and stayed silent: latency 406 ms, simulated. A failed leader is now passed over |
| Every failed view should raise the limits | The second of two paused leaders would then stall appends twice as long. Two failures are what `f = 2` explains, so the level rises from the third |

Simulated, 7 nodes, 250 entries a second: with any behavior on two nodes, as leaders or as followers, no entry after the first
2 s takes 50 ms (`faulty_load.rs`).

## Two behaviors that did not show under load

Two process tests each failed once on a heavily loaded machine, and no log was kept. Disks 30 times slower give a matching failure
of each in the timed simulation. The delay of `slow-leader` was a fixed 60 ms, which is within the commit limit once a round takes
11 ms, so the followers rightly kept it. And a leader that ran `hide-votes` waited for its enclave before it counted its own false
report. If five others came first, that report never left the node, and there was nothing to prove.
