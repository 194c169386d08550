# Block times, and proving when

## Problem

A header's time was the leader's unchecked claim. A leader whose clock was 30 days behind made times go backward, and a receipt
that was fetched later had the newest block's time. Nobody could ask for one day's entries.

## Rules for times

| Option | Outcome |
|---|---|
| Only withhold the vote from a misdated header | Not built. Its leader reports it, V4 makes it the next base, and it commits without one honest vote. Its entries are then in no day that anyone asks for |
| Correct such times when reading, with the minimum over later blocks | Not built. One backdated block would drag all history with it, and the maximum has the opposite flaw |
| Refuse to log a misdated block (B3) | Chosen. V3 counts only a report whose chain the leader has validated, so V4 is unchanged and reads no clock |

With B3 alone, an honest leader with a slow clock still repeats its parent's time, which on an idle ledger is days old. So nodes
adopt their peers' time (B1). Two wrong clocks then cause not even a leader change. A late block cannot be told from a backdated
one, so a faulty leader can still date a block back to its parent.

## Search

A plain binary search is silently wrong on ledgers of 0.1.0. The index of runs has one row per epoch and per decrease, and is
exact for any times. It is a file of its own, filled in the background: a new table in the snapshot would have rebuilt every index
during the upgrade.

A proof that a range is complete would need every header outside it. Answers are deterministic, so the client compares `f + 1`.

## Later receipts

The log has certificates as records and as justifications. Records are local, so a node that has caught up lacks them, and
after an idle period its next justification can be days later. Sending the records with catch-up pages, history pages and repairs
would have changed three mechanisms. B5 puts the certificate into the blocks, which all three copy. It costs two empty blocks
when the ledger goes idle, and nothing under load.

## Votes that other libraries reject

A batch verification cannot exclude a component of small order. Testing each `R` for it costs as much as verifying each vote alone,
so nodes do the latter for the certificates that they form. The key tables already verify that way, and without IFMA it doubles the
cost of votes.
