# An undeclared restore of a counter gets an honest node named

**Found by:** the developers, from reading.

**How it showed:** In the simulator, evidence names a node that starts with an old counter and a current log, if the quorum needs it.

**Cause:** Neither its log nor a replying peer has a statement from after the copy, so its report hides a vote.

**Fix:** None. If the log went back too, [no protocol avoids it](../docs/threat-model.md).

**Failed attempts:** None was built. Logging each requested vote changes the log's format and the rules for a start.

**Cost:** Not measured.

**Test:** `known_issue_a_node_with_an_old_counter_and_a_current_log_is_not_named` is expected to fail.
