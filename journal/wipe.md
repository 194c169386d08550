# A wipe that checks

## Problem

Up to 0.7.0 an operator erased a disk with `rm`, after a `jq` script of the runbook. Readiness reads no stored byte, so wipes
on readiness alone lost an entry whose other copies had unread damage. The script's read took hours, and nothing tied its result
to the moment of the erasure, or to another operator's wipe. It also needed an operator's key, which is kept off site. Removals
had a similar check, and `--min-history-copies 0` turned it off.

## Decision

`nuvale wipe` makes the check and the erasure one command, and a removal uses the same rounds. J5 has the rule and its argument.

| Question | Options | Choice |
|---|---|---|
| How a verification is tied to a copy | The client compares a copy ID, or the node keeps the verification in memory | The node. A wipe, a join and a restore all restart it, and only damage needs a counter. A faulty node could lie about an ID too |
| Entries that commit during the read | Ignore them, or read them in further rounds | Rounds. After a read of 37 days they would be 37 days of entries. The last round runs under the lock |
| The size of the last round | The `f + 1`-th highest claim, the highest claim, or the highest certificate | The certificate. Faulty nodes can lower the first until an entry is lost, and block every wipe with the second |
| Voting | Only `f + 1` copies, or also a quorum without the node | Both. Otherwise four of seven nodes could be wiped at once, and none could rejoin |
| Stopping the node | Wait for the operator, a process ID in `lock`, or the process that has `lock` open | The last, and else wait. An ID from another container can name any process |
| Atomic erasure | Rename `log/`, or create a marker | The marker. `log/` may be a mount point, and the manifests are beside it |
| What to erase | All but a list, or only a list | Only a list, so that an operator's files and an archive in that directory stay |
| The override | Refuse only 0, refuse all below `f + 1`, or remove the option | The second. With 1, a single faulty node's claim suffices, whereas a higher value is sound. `--demote` takes a vote without any check |
| Lost entries | Compare each copy with all nodes, or with the departing ones | The departing ones. That is one rule for both commands, needs no status for a host key, and deleted two functions |

The first design had no quorum and no further rounds. The model's mutations `AskOneNodeLess` and `KeepInitialSize` each lose the entry that
commits during the read. The unmutated model has 358,144 states for three honest nodes of four, and takes 3 s.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Only a recovery loses entries, so other ledgers need not ask for a departing node's gaps | After `declare-loss` alone, every wipe and removal was refused | The first answer with a gap starts that request. Always asking would cost a timeout per round for a dead node |
| A log that does not open is the node's own | A wrong `--state-dir` erased another ledger's copy, whose manifests were damaged | Any manifest or local segment names the ledger, and a later format version is refused |
| One more round makes a removal's answers simultaneous | A node that restarts makes that round last hours | Rounds repeat until one is short |
| A demoted node can stay a standby node at no cost | If it was dead and could not be removed, it blocked the activation of a format version | A standby node that does not answer is exempt (C11). It is in no quorum, and a promotion needs its status in the new epoch |

## Not done

[history-operations.md](history-operations.md) has since removed these limits, except that of a repeated command.
A node's read is not saved, so its restart begins it again, and so does a repeated command. At 256 MiB/s a year of history takes 4 days.
A removal still needs the full read. Only the loss of the vote, for which an incident waits, needs none.
