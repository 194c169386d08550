# A command overwrote the checkpoint that would have shown a fork

**Found by:** recorded by the developers, and reproduced by an independent model tester of the clients.

**How it showed:** After a fork, and with unreachable archives, `append` replaced the other branch's checkpoint. No later command
reported the fork.

**Cause:** A command waited 1 s for the consistency proof and then saved only the newer checkpoint.

**Fix:** Every checkpoint without that proof stays saved as a [pending record](bug-suspended-process-holds-checkpoint-lock.md),
and each later command asks for the proof again. The same holds for a checkpoint that a concurrent command stores between the
proofs and the write.

**Cost:** While a proof is unavailable, each command waits 1 s for it once.

**Test:** `a_checkpoint_stays_saved_until_it_is_proved_consistent`.
