# No history was copied if the last lost block was readable

**Found by:** an independent model tester of the recovery fixes.

**How it showed:** One chunk of an archived segment was altered on both survivors, and the plan signed the whole segment as lost. In 3 of 11 runs, the new nodes copied none of the 3,100 later entries.

**Cause:** The survivors can repair each other's blocks outside that chunk. A survivor probed only the last lost block, and derived no snapshot if it was readable.

**Fix:** The stalled node now names the block that it lacks, and the survivor searches for its first readable block after that one. The search doubles its step, so a lost archive costs a few requests.
The request is a snapshot digest with a prefix, which earlier releases refuse. A page of blocks also ends before a damaged object, where the whole page used to fail.

**Rejected:** Scanning each signed loss for readable ranges, because after a restore that reads the whole backup.

**Cost:** The search can pass over an intact range within one signed loss, if it is shorter than the damage before it.

**Test:** `the_history_after_a_loss_is_copied_if_the_last_lost_block_is_readable`. The tester's script passed in two of two runs, and the last lost block was readable in both.
