# When an idempotency key expires

## Problem

A key expired once the last header and the client's clock were both 8 days past its block. [That rule](key-index.md#time) had been patched three times, and still had four defects.

| Defect | Cause |
|---|---|
| A key committed twice if the clocks of a new or long stopped ledger went back between the lookup and the commit | The lookup compared clocks, and the block got its time later |
| One block that was dated a year ahead kept a year of keys | The age counted from the highest earlier time |
| A client whose clock was a day ahead was refused, and one that was behind got *unknown*. 0.8.0 served both | No node can tell whether the client or the ledger is wrong |
| Two errors blamed the index or the client for a wrong clock of the nodes | The same |

All four come from taking the difference of two dates for a duration.

## Options

Only the last was built. The others failed on paper.

| Option | Result |
|---|---|
| Answer *absent* only after an anchor near the client's time | Closes the first defect, and keeps the other three |
| The writer signs its time | No refusal is needed. But a rebuild must find the oldest live key without a scan, so each member's days would be agreed state, in snapshots, joins and plans. Version 2 has no field for it |
| A writer with a disputed clock takes a reserved stream, whose keys count longer | One mistake years ago makes each rebuilt node useless to that member, until it has read those years |
| Each node measures ages on its monotonic clock | Sound for any wall clocks, but a rebuilt node has no measurements, and needs a second rule |
| Count the days that have a block | Eight jumps expire every key, which a test [had already done](bugs/bug-backward-clocks-expired-live-keys.md) |
| Count a long interval as 10 minutes | Each jump ages the keys. The model finds that |
| **Sum the intervals between blocks, and count one of over 10 minutes as zero** | Chosen |

An idle ledger commits every minute, so its running time is in its headers. The rule needs no clock of a client, no median, no second reading of deleted days and no spare day on the disk. It deletes `client_time_ms`, both errors and
the refusal. It uses final block times, because a faulty leader can commit stale empty headers, and could build a staircase from them.

Block times do not decrease within a run of the time index. So two headers that are at most 10 minutes apart stand for all between them, and a rebuild reads about 2,000 headers, by calculation.

**My wrong guess** was that other bytes must be able to reuse a key after 8 calendar days, as in 0.8.0 and in tests that age a ledger by a jump of the clocks. I built that into the writer, outside the model, and a review
[paid twice with it](bugs/bug-calendar-reuse-of-a-key-paid-twice.md). It is deleted: the manual only says that a key *may* be forgotten.

## Argument

Let the running time since a key's block be 8 days. Each counted difference is a true duration plus what the voters' clocks have gained in it. A jump either makes its difference exceed 10 minutes, and then counts as zero, or is itself under about 10 minutes,
or cancels an outage that is at least as long. So the true age is at least 8 days less the gains of the second kind and of the clocks' rate, and the promise of 7 days holds while those are under a day.
With at most `f` faulty nodes, block times are accurate, so the faulty ones gain nothing. A node uses only its own committed headers, so a crash or a rebuild can only make it count less.

## Checks

[The model](../crates/model/src/key_expiry.rs) has six blocks, each after a normal interval, a jump either way, an outage, an outage that a backward jump hides, or a small step. A node scans, saves, deletes, crashes and rebuilds at any point.
No key is absent early, each expires on time, and no restart needs a deleted run. Each of eight mutations breaks one of those. The model has one node, no writer, no epochs and no losses. It also has one sample per block, so `the_running_time_continues_across_epochs_and_outages` compares the real sampling with the plain sum, over 3,000 blocks.

## Cost and limits

- A ledger that was stopped keeps its keys for that much longer. Their number does not grow meanwhile, and other bytes under such a key are a conflict.
- A test can no longer make nodes delete keys by one jump of their clocks. It takes 1,152 steps of 10 minutes. A review ran 10.6 days in such steps on real nodes, with jumps, kills, rebuilds and epochs, and no key expired early.
- Most clocks that run through a week in an hour expire keys early. That is an assumption, and no impossibility: the headers could carry a monotonic time that the voters check, or keys could never expire.
  A node could also count no more running time than its own monotonic clock has seen. That was not built: a rebuilt node would still trust the headers, and one that was down for a month would keep a month of keys, beyond its memory.
- While a future time is closed, all blocks have that time, and no key expires. Idle records could carry the true time, which was not built.
