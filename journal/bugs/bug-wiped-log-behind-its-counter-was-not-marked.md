# A wiped log was not marked if its counter had no vote

**Found by:** a developer, from reading.

**How it showed:** A node's counter had entered an epoch without a vote. Its log was wiped, it started alone, and it lost its counter. `recovery export --ignore-counter` accepted the empty log.

**Cause:** A counter forgets its last vote when it enters an epoch, and a start compared the log only with that vote. The node may have voted in the previous epoch.

**Fix:** A start also creates `log.incomplete` if the counter's epoch is above the log's. The marker goes once the log has reached that epoch durably, because a standby node never votes.

**Cost:** None.

**Test:** `a_start_marks_a_wiped_log_whose_counter_has_a_later_epoch_but_no_vote`.
