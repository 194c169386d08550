# A flood displaces conflicting votes for slots that a node has not reached

**Found by:** the simulator, in one of 201,600 seeds.

**How it showed:** A broken enclave sent conflicting votes around a flood, and no evidence formed.

**Cause:** For such slots, a node keeps only the signer's quota, or 16,384 statements per peer.

**Fix:** None is possible: finding every pair takes [unbounded storage](../../docs/reference/threat-model.md#limits-of-evidence).

**Failed attempts:** The simulator's checker at first excused votes below that limit too. It now excuses only those above it.

**Cost:** Not measured.

**Test:** None.
