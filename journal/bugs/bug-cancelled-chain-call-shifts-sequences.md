# Cancelling a call of an `AppendChain` renumbered later entries

- **Found by** a model reviewer, from reading [the fix for `StreamWriter::append_when_ready`](bug-cancelled-waiting-call-shifts-sequences.md).
- **Symptom.** With `first_sequence`, an entry behind a cancelled `AppendChain::append_when_ready` or `append_within_timeout` committed under
  the cancelled entry's number. Reproduced on mock nodes.
- **Cause.** Only the writer's own method marked its entry as waiting.
- **Fix.** Every method of a chain does, and before its future is first polled, because the chain already precedes later calls. Dropping the chain
  then fails those calls. A chain that appends again clears the mark, so a loop around `select!` still works.
- **Cost.** None.
- **Tests.** `a_cancelled_call_of_a_chain_does_not_shift_later_sequence_numbers` and `a_chain_can_repeat_a_cancelled_call_ahead_of_later_calls`.
