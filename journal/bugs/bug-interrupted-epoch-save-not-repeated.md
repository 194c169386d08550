# A save of the epoch file was not repeated after other writers had interrupted it

- **Found by** a model reviewer, from reading.
- **Symptom.** After "concurrent writers interrupted 12 attempts", the file lacked the newest epoch, so its receipts failed offline verification.
  Simulated by deleting each candidate file. No real writers were seen to cause it.
- **Cause.** `Cluster` repeats only a save whose error has a code of the operating system.
- **Fix.** That error has the kind `Interrupted`, which counts as transient too.
- **Cost.** None.
- **Tests.** `a_save_is_repeated_after_other_writers_have_interrupted_every_attempt`. The repetition itself had no test, and now has
  `a_save_is_repeated_after_an_error_of_the_file_system`.
