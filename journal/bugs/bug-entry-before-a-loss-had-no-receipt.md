# The entries next to a signed loss had no receipt

**Found by** an independent test of the operators' tools.

**Symptom.** `receipt` and `list` exited 3 for an intact entry in the block before a lost one.

**Cause.** The search for the earliest certificate failed at the first lost header. It also omitted the certificate with which a part of the history ends. The entry after
a loss failed on its lost parent.

**Fix.** The search takes that certificate, or else continues after the signed loss. Lost ancestors are left out. A gap that is not signed still fails, because it may
have an earlier certificate.

**Cost.** Such a receipt may prove a later time than the original one.

**Tests.** `the_entries_next_to_a_signed_loss_have_certificates`.
