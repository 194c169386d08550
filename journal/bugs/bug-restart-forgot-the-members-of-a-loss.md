# A restart in an archive outage stopped all keys after a signed loss

**Found by:** an independent test of the operators' tools.

**How it showed:** Within days of a signed loss, the nodes restarted in turn while their archives were unreachable. New keys of members without any lost entry timed out, and the status showed no incomplete index.

**Cause:** The members that may have a key in the loss were only in memory, and finding them reads archived rows. The count of unindexed entries left out the loss regardless.

**Fix:** The node saves them in `index/keys/lost-keys.list`, with the IDs of the losses. Until it knows them, the loss counts as unindexed.

**What remains:** The first search after a new loss can need the archive. The status now shows that.

**Test:** `a_signed_loss_makes_only_the_keys_of_its_members_unknown` restarts with an unreadable table.
