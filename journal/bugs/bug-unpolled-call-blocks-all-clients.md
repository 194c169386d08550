# A call that was not polled blocked every client of its cluster

- **Found by** an independent model tester.
- **Symptom.** With a buffered stream of reads or a paused event loop, other calls of the process timed out and blamed a healthy node.
- **Cause.** Every answer of a quorum read took a fair mutex in the caller's future. A future that was granted the mutex and not polled kept it.
- **Fix.** An answer without a new epoch takes no lock. For a new epoch, a spawned task takes it.
- **Cost.** One task per answer with a new epoch.
- **Test.** `a_call_that_is_not_polled_does_not_block_epoch_verification`.
