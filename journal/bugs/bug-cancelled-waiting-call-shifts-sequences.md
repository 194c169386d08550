# Cancelling `append_when_ready` renumbered later entries

- **Found by** an independent model tester.
- **Symptom.** With `first_sequence`, an entry behind a cancelled call committed under that call's number, and a repeat of the input conflicted.
- **Cause.** A timeout of the wait failed the later calls, and a cancellation did not.
- **Fix.** A cancellation fails them too, if one has started. Otherwise the caller can offer the entry again, as before.
- **Cost.** Not measured.
- **Test.** `a_cancelled_call_does_not_shift_later_sequence_numbers`.
