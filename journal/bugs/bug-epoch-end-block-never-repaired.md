# Damage to an epoch's last blocks was never repaired

**Found by** an independent model tester of backups.

**Symptom.** On lossy links, one node ended an epoch at height 81 and its peers at 76. After one byte of its block 81 was changed, the block stayed damaged, and archiving stopped at its segment.

**Cause.** C3 lets nodes end an epoch with different certificates. Peers served only the blocks that they had committed themselves.

**Fix.** A quorum has voted for each committed block, and so has it in its log (S3). For a repair, a peer now also serves the blocks that it has logged above its own end of the epoch.
The repairing node knows the digest, and accepts no other block.

**Rejected.** Falling back to the peers' earlier certificate would remove committed blocks from the node's index, archive and saved epoch proofs.

**Limit.** A wiped node fetches only blocks that its peers have committed. Once every other voter of such a block has been wiped or removed, no peer has it. It holds no entry,
so wiping the damaged node too is then a remedy.

**Test.** `epoch_end::a_logged_block_above_the_end_of_its_epoch_is_available_for_a_peers_repair`.

**One altered byte** is corrected once no peer has supplied the block. The record's checksum locates it, and the digest and the signatures confirm the result. That costs one read of the block per
round of repairs. The test is `one_altered_byte_at_the_end_of_an_epoch_is_corrected_without_a_peer`.

**Why the limit stays.** After wider damage, the bytes of such a block exist nowhere, so no repair can restore them. The node could only adopt a peer's earlier end of the epoch. Two designs were examined, and neither was built:

- Write the peer's certificate over the block, as the [repair of a gap](bug-mixed-backups-and-rebuilds-past-damage.md) can. Every later row of `blocks.table` then shifts, so the node must drop its archived tables and snapshots
  and replay the whole log without voting. The wipe is faster.
- Keep the rows, and mark them unused. A replay must reproduce them, which needs a new kind of record and another snapshot format, and every search by row or time must skip them.

The expected failure is `a_damaged_block_above_every_peers_end_of_the_epoch_is_repaired`.
