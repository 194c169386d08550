# One faulty node could write the last line of `nuvale status`

**Found by** a model reviewer, from reading.

**How it showed.** With simulated reports only: three nodes named a runbook, node 1 sent their counts with "No action is needed.", and that was the summary. The runbooks for a lost disk and for a restore wait for this line.

**Cause.** The command sorts the nodes by their counts and printed the median's text. The order bounds the median's counts, but not its text, and a node can choose its index by its counts.

**Fix.** The line is the nearest one at or below the median that more than `max_faulty` nodes send. A line above the median counts too, unless it asks for no action.
Without such a line, it is the nearest that asks for an action, and otherwise the median's.
The text as a last sort key was rejected: honest texts differ, for example in whether the ledger is idle, and a faulty one can sort between them.

**What remains.** If no line has enough senders, one node's text is still printed, as with `--node`. It ends with "No action is needed." only if every node's that has counts does, but it can imitate that wording.

**Cost.** While the nodes disagree, the line can be of another node than the counts in `--json`.

**Tests.** `one_faulty_node_does_not_decide_the_last_line` and `one_faulty_node_does_not_hide_runbooks_on_which_the_others_differ` in `crates/cli/src/commands/status.rs`. Both fail without the fix.

## Without agreement

The remaining case is fixed too. A line that at most `max_faulty` nodes send is printed as their claim, between two sentences of the command. It is omitted if it contains
"No action is needed". If no node has counts, the command prints a last line of its own, because the last node's cause ended the output. `--node` prints that node's line as before.

Omitting every unconfirmed line was rejected: when two nodes remain, theirs is the only pointer to the runbook. **Test:** `the_text_of_one_node_imitates_no_summary`.
