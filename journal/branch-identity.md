# Which branch a log or a signed loss belongs to

**Problem.** After a recovery with an unproved tail, epoch numbers, heights and sizes repeat. An independent test got a [dropped log](bugs/bug-dropped-backup-became-history.md) and a
[dropped loss](bugs/bug-signed-loss-outlived-its-branch.md) accepted, because both were identified by those numbers.

**Decision.** Compare the genesis block of the newest epoch that both sides know. Its checkpoint covers every earlier leaf, and a recovery gives the next epoch another one. Within an epoch that a recovery has ended,
compare with the last kept block. Every stored chain of epochs has each recovery, so this works with skipped epochs too.

| Option | Result |
|---|---|
| Add the epoch's digest to the declaration | Rejected. It changes the signed bytes, and leaves stored losses unprotected. The signed snapshot already has the epoch proofs |
| Have the manual delete the loss's files | Rejected. Peers and backups bring them back |
| Refuse a whole loss in `SignedLoss::verify` | Rejected. Its earlier ranges may be kept, a node would fetch it again in each round, and a node may learn of the recovery after it has verified the loss |
| Compare in `HistoryFetcher::is_complete` | Rejected. It runs after the node has begun to serve, and a shorter dropped part would stall instead |
| Refuse a dropped part when the storage opens | Rejected. `recovery export` would fail, although the last part may have the only copy of the newest votes. The report may claim history that it lacks, which J6 treats as a false report |
| Set the dropped part aside and fetch the history | Rejected. It may be the only copy of acknowledged entries, and its archived objects would need a branch. A node without a join refuses such a log too |

**Why it is safe.** Each change only refuses: a start, an answer to a challenge, or a range of a loss. Without a range, a copy counts as incomplete, so no wipe gains a copy. No option was timed, because none is on the path of an append.
