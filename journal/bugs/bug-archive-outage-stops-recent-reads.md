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
- `get_checkpoint` has no right answer while the proof is unavailable. The older checkpoint omits the client's appends (P3), and the newer one
  forgets the prefix that a fork would contradict (P2). It therefore fails, and the caller keeps its saved checkpoint.

## A member's time range

`list --since` and `export --since` searched each stream for the range with proved entries. The last entry before the range may be archived, so one idle stream was enough
to fail them, and a search from the end would not have helped.

Once a search has taken 500 ms, the client also asks for the stream's length at that position, and accepts what `max_faulty + 1` nodes state. Those nodes already decide the range's
positions, so this needs no further trust. A read without a time bound never uses it. A node computes the length from the rows after that position and the stream's head.

**Cost:** Two fields in `ReadStream`, and up to 1 s per stream during an outage. A member with the ID of a former member needed [a further fix](bug-reused-member-id-cannot-list.md).

**Tests:** `test_a_member_lists_a_local_time_range_in_an_archive_outage`, `the_length_of_a_stream_is_known_at_any_size_and_needs_no_archive_at_a_recent_one`.
