# The security log, and blocking a key

## Problem

A stolen key exported a bank's history, and no node logged a line. Only a quorum of operators could stop it, and the manual's example for that, `--revoke`, cost the bank its ID.

## The log

| Option | Result |
|---|---|
| One line per request on stderr | Rejected. Thousands of connections read at the peak, and stderr drops records when its reader is slow |
| One rate limit for all records | Rejected. Anybody who reaches the port could then hide a thief's reads |
| Rotation alone | Rejected. It bounds the disk, and lets a flood erase the history |
| **Merge equal events, with a quota per proved key and one for all others** | Chosen. In the unit test, 120,000 distinct events of 10 minutes give fewer than 600 records, their counts add up, and another key's reads keep their address |

A fixed window of a minute would lose a short export in a crash, and one of a second writes too much. So the interval of each subject starts at 1 s and doubles.
The append path records nothing unless it refuses a submission for good. The file is not synced, because its flushes would share the disk with the votes.

The TLS verifier sees a key before the handshake proves it, and does not see the address. A task-local value joins the two. Those records count as unproved, because anybody can
present a certificate with a bank's public key.

## Blocking

A call with which an operator blocks a key would let one stolen operator key lock every bank out of every node. The block is therefore a file on the node's machine, which the node reads four times a second.

A suspension is a flag and not a removal, because a removed key never returns (C7). A false alarm then costs no new key ceremony.
