# An undeclared restore of a counter gets an honest node named

**Found by:** the developers, from reading.

**How it showed:** In the simulator, evidence names a node that starts with an old counter and a current log, if the quorum needs it.

**Cause:** Neither its log nor a replying peer has a statement from after the copy, so its report hides a vote.

**Fix:** At first none, and later the one below. If the log went back too, [no protocol avoids it](../../docs/reference/threat-model.md).

**Failed attempts:** None was built. Logging each requested vote changes the log's format and the rules for a start.

**Cost:** Not measured.

## Fix: store the node's own statements

| Option | Result |
|---|---|
| The counter's write count in `log.end` | Not built. It changes the enclave's protocol and a file format, and needs the key beside it for a rotation. A replaced counter file counts from 0 again, so an older copy then looks newer. Writes that sign nothing count too |
| **The newest own statement of each kind, in the statement store** | Kept. R2 already compares such statements with the counter, their epoch determines the key, and they share the store's write of each second |

Neither option covers the last second before a crash. The store can also be delayed by a flood, which `log.end` cannot. An upgraded node has no row until it signs.

**Wrong guess.** The first test only waited 1.3 s before the crash, and passed without the fix: the node had reported to its peers meanwhile. It is now cut off.

**Tests.** `a_node_with_an_old_counter_and_a_current_log_is_not_named` fails without the stored statements. `RollbackScope` in the model has 630,216 states, and each of its five
mutations fails. `known_issue_a_counter_rollback_directly_after_a_crash_names_no_node` is expected to fail.

**A log that lacks an epoch.** A wipe keeps the store, so its statement can be of a later epoch than the log. It first replaced all that peers showed of the log's epoch.
Keeping both was not enough: the store has one statement per kind, so the later one had also replaced the store's own of that epoch, and was itself never compared.
It now counts as lost state unless the counter has its epoch. Waiting for that epoch instead was rejected, because a recovery can drop it.
A dropped epoch's statement was also compared without a signature check, which raised the view bound at every start. It is now verified, and replaced by the next one.
`LaterEpochScope` has 23,681 states, and its three mutations fail. Two are the earlier rules. It does not model dropped epochs, which unit tests cover.
