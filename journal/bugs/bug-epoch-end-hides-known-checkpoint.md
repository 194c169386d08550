# An epoch's end let a `known_checkpoint` that differs pass for 100 ms

- **Found by** an independent model tester, from reading. Reproduced with mock nodes.
- **Symptom.** A client that had fetched a newer epoch returned a page of a ledger that does not extend its `known_checkpoint`.
- **Cause.** The epoch's end became the highest checkpoint, and only the background task compared the supplied one.
- **Fix.** Reads and `open_stream` first wait for that proof. An epoch that arrives during a request still leaves it to the background task.
- **Cost.** One round trip, once.
- **Test.** `an_epoch_end_does_not_hide_a_known_checkpoint_that_differs`.
