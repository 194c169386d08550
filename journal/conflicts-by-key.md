# Conflicts by key

Format version 3 has this design of keyed appends. It was attacked on paper and [model-checked](../crates/model/src/key_conflicts.rs) before it was built, and the code was then reviewed by someone who did not write it.
[The protocol](../docs/internals/protocol.md#idempotency-keys) states the rules I1 to I6, and [the keyed writer](keyed-writer.md) has the measurements of whole appends. Each figure here says whether it is measured, counted or estimated.

## Problem

All of a member's keys are on one stream, [whose head is the lock](idempotency-keys.md). Each commit invalidates the lookups of the member's other writers. On separate machines without a fault, two writers per member failed
7.5% of 3,000 payments a second, and ten writers failed 1.2% of 300. With one writer at 150,000 a second, the busiest member fell behind for good after 25 s, and a key's check costs more as the index grows.

The target is no failed append with 1, 2 or 10 writers per member, and a p99 within 1.5 times that of entries without keys, which is 74 ms at the peak.

The design is optimistic concurrency control. A submission states up to which size its keys were absent, and the voters check the positions after that.

## What the implementation changed

| The design | What was built, and why |
|---|---|
| The read version follows the entry count | It follows the payloads, and a bit of the count announces it. Storage, compression and reads of single entries all assume that the payloads start at a fixed offset |
| Decoding checks each envelope | Decoding does not know the ledger's marker. It requires one marker for all entries and computes the key digests, and verification compares that marker once |
| A successor of a skipped submission is not charged, and skips count toward a useless batch | **Together these were a defect.** A member could follow a conflict of 200 B with 1 MiB of successors, pay for the 200 B, and make every batch of its origin useless. An honest conflict did the same to any small batch. So the origin now [isolates](../crates/flow/src/ingress/isolation.rs) a member whose keyed bytes exceed three quarters of a batch, which costs one more batch. Charging successors was rejected on paper: the retries of a contested bulk request skip about twice what they append, so an honest member would be refused |
| The member is charged for a skipped submission | **That was a [bug](bugs/bug-redundant-gateways-exhausted-the-skip-allowance.md):** with three or more redundant writers, more is skipped than appended. No skipped keyed submission is charged now |
| The origin refuses what I3 skips in a discarded batch | Unless it shares a key with an earlier submission of that batch. That one has not committed, so no lookup would confirm the conflict, and the writer would leave an honest origin. It gets `RETRY` |
| A discard also refuses the member's other submissions | Only if the batch has another member, whom that protects |
| An invalid read version fails with the signature | Also at admission. One failure in a batch makes the origin verify each signature alone, so an uncharged failure there would double its work |
| A certified block is exempt from the check | It is checked first, and its list is followed only if that fails. Finding out whether a block is exempt walks the pending chain |
| Two tables of 50 MiB with digests and positions | Two of 10 MiB with indexes into the records. A probe for an absent key reads only the 2 MiB of control bytes, and clearing a table writes only those |
| One set of all uncommitted keys | One map per block, like the stream heads, so a fork needs no removal. A key is probed only in the blocks in which its member has a key after the read size |
| The activation names a range that no member uses | Execution does not rely on that. The stream counts omit the whole range from the activation on, so a snapshot and a replay agree even if a numbered stream is in it |

A table per chunk of recent keys would keep every probe in the cache, since read sizes are usually recent. It was rejected by counting: a batch of 16,384 keys with an old read size would take 700,000 probes at 43 segments.

## Why a key commits at most once

Let a submission with the key `k` and the read size `r` be appended at `p`, and let `k` also be at `q < p`. By I4 an honest node has checked the block, because every certificate has an honest voter, and no honest node logs an unchecked block without a certificate.

- **`q < r`.** By I2.2 the writer asked the voters of the block's epoch, so one of its `f + 1` is honest. The digest covers the epoch's starting checkpoint, and the epoch has one committed chain, so that node's prefix is a prefix of this ledger.
  Its size is at least `r`, and it found `k` absent. So the use at `q` had passed the retention period.
- **`q >= r`.** By I2.3 `q` is in this epoch, and by I2.4 in another submission. If `q` is in the window, the submission conflicts. Otherwise `r <= q` is below the window's start and the member has a key at `q`, so it has expired.

A member that states a false read version duplicates only its own keys, because a key's digest covers the member's ID. It can do that today.

**Progress.** Every skip implies that the same member has committed a key at or after the read size. So no other member can stop a member through I3, whatever it sends. That is not a bound for each writer: see the limits.

## The model

It has two members with two keys each, two uncommitted blocks, one lying answer of any size, and one withheld submission. The rules hold in 101,868 states with six leaves and an end of the retention period,
and in 64,257 with five leaves and two epoch changes or unproved tails. In those states a submission commits, conflicts and expires, a key is reused, and an epoch's number repeats. The five tests take about 2 s.

| Rule | Mutations, each of which commits a key twice |
|---|---|
| I1 | The highest size. Answers that get a later epoch's digest. A search of the current epoch only |
| I2 | No read version. Any epoch. The epoch's number for its digest. A size below the epoch's start. One key twice in a submission |
| I3 | No conflict. None at the read size itself. No expiry. No uncommitted keys. No previous generation. A reused key's first position. An empty window after a restart |

Two more are safe and break another property: expiry by the committed tip splits the voters, and a single watermark lets one member expire another's submissions.

That model assumes I4, and has no streams, no batches and no verdicts of the client. [A second one](../crates/model/src/skip_lists.rs) has I4 alone: one block of a faulty leader among four nodes, which may commit by votes, as a base or through a plan.
No wrong list commits in its 944 states. Each of four mutations commits one: a check among the rules for votes, following the list without a window, exempting a reported block, and a plan that follows the list.
It does not model a plan without a window, which is among the limits below.

Two versions of the model were wrong. In the first, the honest node always covered the epoch's start, and the mutation of I2.3 was harmless. So I2.3 matters only for an index that lags, which I1 allows.
That version also let one submission be appended twice, which streams prevent, and so gave a false trace for the epoch's number.

## The simulator

`run_seeds --keys` runs the production queue and writer, three per member, with generations of 1 to 16 keys. Lookups lag, stall and lie, leaders omit skips, and any host replays old keyed submissions.
The first 1,950 seeds at 4 and 7 nodes, with joins, reconfigurations and disasters, found no defect. Two tests show that the checker finds a duplicate key: one empties the window at a restart, and one states a size beyond the search.
Of 200 seeds at 4 nodes, 8 commit a key twice if voters follow any skip list, 157 without expiry, 148 without the previous generation, and 47 without the checks of I2 that need the committee.

A property test also compares the tables with a scan of the whole chain, under forks, refused batches and restarts. The simulator has no key index and no retention period.

## Attacks

The draft had a first-in-first-out window with each member's last evicted position. All of I2 were skips, and recovery followed the list without a window. Its core held: no attack on the read version and the conflict check themselves succeeded.

### Those that changed the rules

| Attack | Outcome in the draft | Remedy |
|---|---|---|
| A faulty leader omits a skip from a block that nobody votes for, and a false report carries it into a recovery | **A double commit.** A plan keeps uncertified blocks that pass `validate_block`. It cannot demand more holders, because a committed block may have one true holder | I4: the plan checks them |
| The same block gets echoes, which validate nothing, and a broken enclave reports a vote for it. It becomes the next view's base | **A double commit**, if the list is checked in `check_vote_rules`, where new rules usually go. That covers only blocks above `prepared`, and a view's first block has its base there | I4: the check precedes the log |
| Two voters with different committed tips validate one block | **A split**, if keys are evicted at the commit. One block can have 335,000 keys, so evictions would need an overlay too | I3: the start follows the parent |
| A key is reused after its retention period, while a quiet ledger's window still has the first use. That use is evicted | **A double commit**, if the eviction deletes by digest | I3: generations, which delete no single key |
| One submission has a key twice | **A double commit** by a careless client. The draft compared only appended keys | I2.4 |
| A writer learns a new epoch between its lookup and its signature. Or a survivor answers from a dropped tail | **A double commit**: the size is of another committee or another chain | I1: the lookup names the digest |
| A key has been reused, and a lying node shows its first entry | **A false `key_conflict`** from a verified entry, for a payment that has committed. With equal bytes, an old receipt for a new payment | I5: the last use, by `f + 1` nodes |
| Honest nodes disagree at midnight on whether an old use counts, after the writer has signed | **A false `key_conflict`**: that use is below the read size, so the submission can still commit | I5: the position's bound |
| An ordinary conflict of a submission with successors | **Every member at that origin waits.** The head stays, so each successor has a gap, and the leader holds the origin's queue for `get_gap_timeout`, at least 4 ms. At a few hundred conflicts a second it never moves freely | I6: no gap |
| A worker redelivers the keys of a bulk request one by one, while a gateway retries the whole | **Starvation**, even without newer keys: each round loses one key, so 1,000 keys take 50 s at 50 ms a round | I5: the submissions before the contested key commit, which is half of the rest on average, so about 10 rounds |
| A member adds conflicting submissions of falling sizes to a batch, which becomes useless again and again | The others' submissions age by up to six commits, from 1 MiB to 200 B in quarters, and count against an honest leader | I6: one member cannot make a mixed batch useless, and one discard removes several |
| A member has a numbered stream in the reserved range | A keyed writer takes its sequence numbers, and its own writer gets **false conflicts**. Reading a head's entry to tell them apart may need the archive | I2: the activation names a free range |
| Short-lived writers draw streams from the whole range | 409,600 further heads at 400 members, which doubles the table | I5: the range starts at 16 |
| A node deletes expired runs while the ledger's time is wrong, or a client's clock is behind | **A double commit**, if it answers from what remains | I1: it refuses |
| A colluding origin sends batches whose last key conflicts | 84,000 probes on the consensus thread for each 2 MiB, without an append | I2.4 cuts that to 16,384, about the number of heads that a batch can have today |

### Those that failed

| Attack | Why |
|---|---|
| `f` nodes claim a large size, or hide a key | The lowest size counts, and the honest node's match prevents `f + 1` absences |
| `f` nodes claim a small size, or a match that they cannot prove | It costs at most one retry, with a quorum's size. At least `f + 1` honest voters can answer |
| All nodes of an ended epoch lie to an outdated writer | Its submission names that epoch, and is invalid. A keyed append so needs [no proof that its epoch is current](current-epoch.md), though a rejection still does |
| A submission of a dropped epoch is withheld until the number repeats | The digest differs. It repeats only for a completed change, whose epoch has had no commit or is ended without a block |
| A submission is withheld for over 9 days, while its retry commits on another stream | The retry's key is after the read size, so it conflicts or expires for the rest of the epoch |
| An expired key is still in a quiet ledger's window | It is below the read size, so it blocks no reuse |
| A submission of version 2 is withheld past the activation, or a client of 0.8.0 signs one | I2.1. Nodes must refuse it as unavailable, because an earlier copy may have committed |
| A key from before the activation is sent again | It is below every valid read size, and the index has it |
| A leader lists an innocent submission | The bitmap must be exact, so no honest node logs the block |
| A leader delays a submission until it expires | That takes 2^20 keys, which are 7 s at the peak, and V1 replaces it sooner |
| An origin refuses falsely, and then batches the submission | The retry names the same head or the same keys, so one of the two is skipped. The writer must recognize its own earlier leaf, or it reports a repeat |
| An origin replays a committed submission | It fails at the head, before any probe |
| A member floods keys | Others expire only after a later commit of their own. Entries without keys do not move the window |
| A member grinds digests | Another member's digest takes 2^128 attempts. The tables need a random seed |
| An outage builds a backlog | The window moves only with commits, and unsigned entries have no read size yet |
| A signed loss removes keys | No node votes from the snapshot after it, and lookups refuse the range |
| A change of keys ends the epoch under load | Each submission in flight costs one more lookup and signature |

### Limits

- A writer whose round trip exceeds 2^20 of the ledger's keys can starve while another writer of its member commits. That is 7 s at the peak, and less during a flood of short keyed entries.
- A member can have keyed submissions skipped at the rate of its credit, without an append. They cost what its appends would, and enter the log only up to three times the bytes that their batch appends.
- Above about 1,000 simultaneous writers of one member, they share streams and retry.
- If no report has a window, a plan cannot check its uncertified blocks. No report is then complete, so the tail is unproved. The plan keeps the blocks: a double commit also takes a faulty leader, while dropping them would lose acknowledged entries without one.

## Options

### The window

| Option | Result |
|---|---|
| The last `W` keys, with each member's last evicted position | Sound with care. Each key costs a deletion and a member ID, and uncommitted blocks need an overlay of evictions |
| One watermark | Safe, and saves 8 B per member. But another member's flood, or a slow link, expires a submission at every attempt |
| The last `W` positions | No count of keys, but one block of 1-byte entries has 1.6 million positions, so any member can expire everything |
| The last `H` blocks | Memory has no useful bound: `H` times 335,000 keys. Empty blocks also move it |
| An empty window in each view, and none in snapshots | Each leader change expires everything in flight. A base from the previous view still needs that view's window |
| No skip list: a conflict makes the batch unproposable | No new block format, but one member's conflict delays the whole batch. With redundant gateways that is most batches |
| No skip list: execution reads the window | Blocks after a signed loss could not be executed |
| The whole index on the vote path | No lookups by clients. But votes wait for disk reads, and a joined node could not vote until it has a week of keys |
| **Two generations, with each member's last key** | Chosen. No deletions, and an overlay like that of the heads. It covers 7 to 14 s at the peak, in at most 2.8 million records of 24 B, and usually under 48 MiB |

It expires slightly more than the first option: a later key of the member counts even if it is still in the window.

### The streams

The latencies are counted from a commit of 34 ms at the median and 74 ms at p99, and a lookup's round trip of up to 10 ms. A hash takes 0.31 µs per 512 B, and 0.08 µs per short input. All were measured earlier.

| | Streams per writer (I5) | Stream 4294967295, numbered by execution | Fair turns |
|---|---|---|---|
| Latency with `w` writers | One lookup and one commit: about 84 ms at p99, plus the wait for a round | The same | Up to `w + 1` commits: about 100 ms for 2 writers and 370 ms for 10, at the median commit |
| Meets 111 ms | If a round starts within about 25 ms | The same | No |
| A conflict costs | Its submission and the successors, about 3 at a round per 24 ms | Its submission, or only its entry | Nothing |
| Further hashing on the consensus thread | None | The sequence precedes the payload in a leaf: 0.4 µs per 512 B, and 1.3 µs per 2 KB. That is 6% to 20% of the thread at the peak | None |
| The same for a block of 8 MiB | None | 5 ms at the leader, and then 5 ms at each voter | None |
| Hashes of each payload | 1 | 2, one of them for the signature | 1 |
| Existing code | Chains, hedges, receipts and parallel replay stay | A second kind of writer and of pending submission. Replies carry sequence numbers. Replay cannot hash a leaf before it knows the state | Only the client |
| Users see | Other stream IDs | Nothing | Nothing |
| Format version | Yes | Yes | No |

**I5 is chosen.** The second option is better under contention, and keeps the manual's stream. But it puts work per byte on the one serial thread, and changes `leaf_hashes`, on which execution, replay, storage and receipts rely. Fair turns miss the target
by a factor of 3 at ten writers. Two variants were also rejected. Entries without sequence numbers would break reads by stream and the audit of gapless streams. One submission in flight per stream would remove successors, but needs about three streams and calls per writer.

With ten busy writers on 16 streams, a newcomer meets another with a probability of 56%, then 28% and 14%. It so settles after 0.7 moves on average, once per process.

**The lookups are the main risk to the target, in the first two options alike.** With 4,000 writers, the workload's skew and a round per 24 ms, the peak has up to 68,000 rounds a second, and so 204,000 requests.
At [15 µs for each end](envelope-load.md), that is 3 cores in the nodes and 3 in the generators. Writers of one process and member must share their rounds.

## The index

These follow from I1. The structure itself needs measurements.

- The index may lag, because the window covers the rest. It must read its covered size before it searches, and no lookup need wait for the newest commit.
- A term of 62 bits and the member ID collides about once in four days for the busiest member, on all nodes at once, and then needs the log or the archive. The whole digest with its position takes 48 GB for 2 billion keys, and needs neither.
- A filter per day costs nine or ten probes for an absent key, against one in a new ledger. A cost within a factor of 2 takes fewer filters, or a fixed cost that dominates.
- A node may delete a day only once both the ledger's time and its own clock have passed it. It stores the first day that it keeps, and refuses a lookup that needs an earlier one.
- After a signed loss, a member is unaffected if its keyed streams have equal heads at both boundaries. The later boundary's heads may be false, so each must be confirmed by a later entry or by the node's own snapshot.

## Cost

A submission without keys costs no byte, and a keyed one 40 B. A block of version 3 has 4 B more. [`measure_keys`](../crates/execution/examples/measure_keys.rs) times what validation and the commit do on the consensus thread:
blocks of 150 entries from 4,000 streams, under 16 uncommitted ancestors, for 3.6 million keys. The table has the median block of three alternating runs, in nanoseconds per entry, Merkle hashing included.
The machine was busy, so runs differ by half, and the differences without keys are within that.

| | One entry per submission | Ten |
|---|---|---|
| Without keys, before version 3 | 417, 424, 559 | 236, 169, 246 |
| Without keys | 527, 522, 496 | 168, 248, 249 |
| With keys, and 5,000 entries after the read size | 1,070, 1,634, 1,663 | 371, 614, 599 |
| With keys, and 2^18 entries after it | 993, 1,578, 1,617 | 379, 664, 653 |

A key so adds 0.2 to 0.4 µs in submissions of ten, which is 3% to 6% of the thread at the peak. The estimate had been 0.4 to 0.5 µs. **In submissions of one it adds 0.5 to 1.2 µs, or up to 18%.** The estimate had omitted
the search for the member in each of the 16 ancestors, which is paid per submission. The age of the read size hardly matters.

A commit that allocates a table, which happens twice per epoch, took up to 2.7 ms. One that ends a generation took 0.4 to 1.0 ms later on, to free 24 MiB of records and clear a table. At the peak that is once in 7 s.
A clone of the state copies up to 4,095 records and one pointer per 4,096 of the current generation.

With half of all keys sent twice at the peak, runs on separate machines had three leader changes each. Their cause has not been traced: the candidates are overload, and V1's timing of own batches that conflicts have made useless.

## What entries without keys pay

A quiet 32-core machine without IFMA ran 09b6eb2c and 094edd06 alternately, three times each. The second has format version 3 and [the counter's witness](counter-witness.md), which these runs do not separate. No request failed.

| Load: p50 / p99 in ms of each run | Before | After | Median cores of the nodes |
|---|---|---|---|
| 3,000/s | 4.1 / 6.1, 4.0 / 6.0, 4.2 / 6.2 | 4.2 / 6.3, 4.4 / 6.5, 4.5 / 6.6 | 5.9, 6.4 |
| The peak on 4,000 connections | 33.8 / 51.1, 36.8 / 60.7, 33.4 / 50.1 | 34.3 / 47.7, 34.7 / 46.1, 33.1 / 44.4 | 15.8, 16.0 |
| The peak on 400 connections | 10.1 / 17.4, 13.2 / 655, 11.2 / 409 | 11.8 / 409, 11.9 / 548, 12.9 / 580 | 12.9, 12.9 |

So the average load pays 0.3 ms and half a core. The last row's stalls fit [the disk's slowdown](stalls.md), and were not traced. With a second series against 0.8.0, they came in six of six runs of version 3
and in four of six earlier ones, so these runs do not exclude that the witness's flush makes them likelier.
