# An audit at a limit of threads or descriptors exited 1

**Found by** a developer, who reproduced an earlier lead with `prlimit`.

**Symptom.** With at most 8 descriptors, or 5 threads and `--receipts`, `nuvale audit` of an intact ledger exited 1, the code of a finding.

**Cause.** An error without a class has code 1. The start of the runtime and of the thread that reads receipts assigned none.

**Fix.** Every command but `node` and `enclave` exits 3 in place of 1 if a cause of its error is `EAGAIN`, `EMFILE`, `ENFILE` or `ENOMEM`. A named file that cannot be opened still gives 2.

**Cost.** Not measured.

**Test.** `an_audit_that_lacks_descriptors_or_threads_gives_no_verdict`.
