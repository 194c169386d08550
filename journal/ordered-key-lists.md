# The order of a list under one idempotency key

The keys `K`, `K/2` and so on name indexes. If a retry's list has changed, a committed payment has another index, whose key may be unused. A lookup before the first append
[did not prevent a double payment](bugs/bug-changed-list-paid-twice-after-an-outage.md), because an earlier attempt's submissions can commit at any later time.

| Option | Verdict |
|---|---|
| Keys from each entry's hash | It needs no order. But a rebuilt message would be paid twice instead of being a conflict, and so would a retry across the upgrade |
| A digest of the list in each key | A changed list would pay everything twice, and a pipe has no digest |
| The first unused key is sent alone, so that its commit voids the earlier attempt's chain | That chain need not start at this key: a failed lookup lets later keys pass it, and a conflict shuffles them |
| One entry at a time | Correct, at about 200 entries per second |
| **One group at a time, in order** | Chosen |

## The argument

Call a list *current* up to index `i` if each of its first `i` keys is committed with that list's entry. A command signs entry `i + 1` only if its list is current up to `i`, or in one chain behind the entries that make it so:

- The queue passes on a group only while the writer has no entry. A group is the run of absent keys at the front of the queue, so every earlier entry has its receipt.
- A group has one deadline, and a withdrawal takes a submission with all of its successors. So the writer never drops an entry and signs a later one.
- A submission commits only after its predecessor in the chain, and only if none of its keys is committed (I3).

By induction, whenever key `i + 1` commits, its list is current up to `i`. The committed entries are thus a prefix of one list, also with several commands at once, and no entry of it is there twice.

The writer of format version 2 does the same with its rounds, where the stream's head takes the role of I3. At the activation it first completes the comparisons of repeats.

Keys that 0.8.0 has left after a gap are still compared first. Callers that choose their own keys keep independent entries.

## Cost

A list waits for each group to commit. With writes that were delayed by up to 170 ms, groups of 4 MiB took 9.3 to 11.1 s for 40 MB, instead of 5.5 to 7.5 s (four runs each, on a busy machine).
A group is now as long as the queue allows, and the lookups of the next one overlap it. Its entries are not shuffled after a conflict, so of two commands with one list, the loser follows with repeats.
