# Proving the ledger's size at a time

## Problem

A bank must show that a payment met a deadline. Its receipt has only a certificate's time, and a receipt that is fetched after a crash shares a
certificate with the entries of the next 250 ms. So two valid receipts of one payment could fall on different sides of a deadline, and the block
time, which decides, had no proof at all. `test_every_receipt_of_an_entry_is_on_the_same_side_of_a_cutoff` first asserts that this happens.

A position is in every receipt and never differs. What was missing is a proof that maps a time to a position.

## Options

| Option | Size | Result |
|---|---|---|
| Fetch each entry's earliest certificate | One search per entry | Rejected. The original may have been a one-round certificate that no log has |
| The headers around the boundary, up to a certificate | 4 to 18 headers in a prototype on 0.7.0 | Rejected, see below |
| Those headers, and all later ones up to a close record | Unbounded | Rejected. Nothing closes periodically, so the first close after a time can be months later: 249 B per block |
| Signatures of `f + 1` nodes on the time and the checkpoint | 633 B with 7 nodes | Built first, and replaced, see below |
| Signatures of a quorum on the same | 945 B with 7 nodes | Chosen |

The headers were the first plan, and they look stronger because they need no new signature. They show one position at which block times cross the
cutoff. That position is unique only while anchors never decrease. If all clocks are a year ahead for one append and are then corrected, times
cross every cutoff of that year twice, and both proofs verify. The header proof also needed a case for each of these: an epoch's last blocks, whose
anchor is in the next epoch, a recovery block, which has no time, an empty ledger, and the blocks from before the upgrade, whose time is a running
maximum that no few headers prove. These options were judged by argument, and not built.

The signed statement has none of those cases. A node signs only what `--until` would answer, after the close, so all honest nodes sign one value whatever the clocks did.

## Why a quorum

The first version took `f + 1` signatures, with the argument that so many faulty nodes can fork the ledger too. That is wrong twice. With hardware enclaves, four
malicious hosts of seven cannot fork it, and three could forge a proof. And every recovery retires at least three host keys of one epoch, on machines that the operators
no longer control. A recovery block has no time, so those keys could sign the old size for any future time, which makes every later payment late.

With a quorum, a proof rests on the same bound as a receipt. The cost is availability: a closed time needed three nodes with the history, and now needs five, although `--until` still works with three.

## A proof can become invalid

The verifier bounds a proof by the size and the time at which its epoch ended. It first did so only when it read the proof. With no faulty node, this gave a wrong answer:
prove size 4, recover from backups of size 1 with an unproved tail, and append. `verify cutoff.json receipt.json` learned of the recovery from the receipt, and still said that
position 2 was before the cutoff. Python's `includes` compared positions in the same way. Both now check the proof against every epoch that the receipt proves.

A quorum of retired host keys can still sign a false size within their epoch, and after a recovery for any time. `audit --receipts` finds that.

## Which size, after wrong clocks

The entries before a time are then no prefix. The first crossing would exclude every entry for a year after one misdated append. The cutoff is the
last crossing: the shortest prefix with all entries of `--until`. It never decreases with the time, so `verify` can reject contradicting proofs, and a
misdated entry counts in the cycle in which it was really recorded.

## Measurements

Seven nodes and the client on one 32-core machine with a load average of 57 to 113, in the development profile. Each is the whole command, as the
median of 7 runs with their range, in ms. The proofs had `f + 1` signatures.

| `nuvale cutoff` | 107 entries, 292 blocks | 1,007,307 entries, 12,166 blocks |
|---|---|---|
| First request for a time, idle | 37 (35–46) | 34 (34–42) |
| An append and then the first request | 46 (42–93) | 42 (40–308) |
| First request during sequential appends | Not measured | 34 (32–54) |
| A time that is closed already | 12 (10–26) | 19 (13–31) |
| The same after a restart of all nodes | 14 (12–19) | 26 (16–47) |
| `read --count 1`, for comparison | 10 (9–12) | 14 (10–19) |

A first request includes one 20 ms poll of the node for the close. `verify` took 14 ms for a proof alone. Alternating runs on 100,000 receipts took 983, 921 and 555 ms,
and with a cutoff before them 1,019, 833 and 785 ms. A ledger whose headers are in an archive was not measured.
