# The audit ignored a signed loss of a skipped epoch

**Found by** an independent test of the operators' tools.

**Symptom.** After a loss between two changes of members, the audit warned that the epoch was unknown, and verified nothing beyond the gap. A node that started from
the same saved epochs ignored its installed file too.

**Cause.** `SignedLoss::verify` asked for the epoch's committee, which the saved epochs skip (C12).

**Fix.** It asks for the epoch's certifiers, which include its operators.

**Cost.** None.

**Tests.** `a_signed_loss_of_a_skipped_epoch_is_verified`.
