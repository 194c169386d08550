# A repeated file above a lowered limit needed a quorum

**Found by:** an independent test of payments, with `max_entry_bytes` lowered and 3 of 7 nodes paused.

**How it showed:** `nuvale append --records` timed out for committed keys. The gateway returned their receipts.

**Cause:** [An earlier fix](bug-repeated-input-needed-a-quorum.md) skipped only the confirmation of the epoch. The check of the entries also needs a quorum if the newest epoch does not admit one.

**Fix:** The command skips both once all keys are found, as the gateway does. That includes files and lines with `--idempotency-key`.

**Cost:** While a check is slow, the command reads its input up to twice more, to count the entries.

**Test:** `an_input_above_a_lowered_entry_limit_is_repeated_without_a_quorum`.
