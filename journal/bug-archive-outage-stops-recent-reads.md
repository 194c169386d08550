# An archive outage stopped reads of recent entries

**Found by:** independent model testers of the clients, the connectors and recorded histories.

**How it showed:** Gateways with an archived checkpoint were not ready, so HAProxy refused every append. Commands could not read
recent entries, and a busy SDK client stopped after about 2,800 receipts.

**Cause:** Unlike `ReadStream`, `Read` always needed the consistency proof from the client's checkpoint. In the client, one
unavailable proof also held the task that links checkpoints for a whole timeout, and above 1,024 unlinked checkpoints every read
waited for all proofs.

**Fix:** `Read` may omit an archived proof. The client waits 200 ms for it, and then leaves it to the background task. That task
runs each proof independently, newest first. At the limit, a read waits only for the newer half.

**Cost:** With more than `f` broken enclaves and a slow archive, a read can return a page before the fork is found, as a read by
stream could before. `link_checkpoints` and Python's `get_checkpoint` still fail during the outage: a caller saves their result in
place of the old checkpoint, and would never find the fork.

**Test:** `a_checkpoint_stays_saved_until_it_is_proved_consistent`.
