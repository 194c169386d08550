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

## What remained

- A follower of a time range read position 0 to learn the ledger's size. It now reads no leaf. An independent model tester of the clients found
  it, and the test is `a_follower_of_a_time_range_reads_no_leaf_to_find_its_start`.
- A member's `list` and `export` of a recent time range still need the archive. They search each stream for the range, and only an entry
  proves its position. One idle stream whose last entry is archived is enough, so a search from the end would not help.
- `get_checkpoint` has no right answer while the proof is unavailable. The older checkpoint omits the client's appends (P3), and the newer one
  forgets the prefix that a fork would contradict (P2). It therefore fails, and the caller keeps its saved checkpoint.

**A member's time range stays open:** `list --since` and `export --since` need each stream's last entry before the range, to prove where the range starts
in that stream, and it may be archived. A fix needs nodes to state that sequence number, as they do a head.
`test_a_member_lists_a_local_time_range_in_an_archive_outage` is expected to fail.
