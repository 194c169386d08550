# A restarted enclave trusted the cached page of a failed write

**Found by** an independent model tester of durability, from reading, after it had reproduced the same mistake in the log.

**Symptom.** It was not reproduced on a failing disk. With `--no-direct-io`, an enclave could repeat a signature (E3) whose counter was on no
disk, so a power loss would roll the counter back.

**Cause.** Linux keeps the pages of a failed write in its cache as clean. The next start read them, and its `fsync` wrote nothing.

**Fix.** A start drops the file's cached pages before it reads. That call is only advice, so the enclave also writes the counter again before
its first signature. Writing alone would not do: the write could go to the slot with the only durable record.

**Cost.** At most one more write per start.

**Test.** `a_counter_that_a_start_has_read_is_written_again_before_a_signature`, in `crates/enclave/tests/counter_file.rs`. It simulates
the lost pages by reverting the file after the start.
