# A pinned node supplies data, and confirms nothing

**Problem.** With `--node`, one node's word stood for a quorum's. It could serve an old prefix, shorten a time range, or hide a member's newest
entry behind its hash. Three tests expected those failures.

| Option | Result |
|---|---|
| Record the newest entry of each stream, and make the node prove where each earlier one is | Releases 0.5.0 to 0.7.0, with 540 lines and a directory beside the checkpoint file. It reached no entry of another process, and after a rollback it blamed honest nodes |
| Delete `--node`, and keep only `preferred_node` | Rejected. Operators read one node to see that it has an entry, and some writers reach only one |
| Confirm a pinned node's unproved answers like any other's | Chosen. It deletes the record, the second client inside each pinned one, and the pinned branches of the read path |

**Appends keep needing one node**, also without `first_sequence`. I first meant to take their head from a quorum too. But nodes refuse a submission on a
stale head, so that head gives no wrong answer unless a caller resumes from it, and `first_sequence()` already fails without a quorum.

**A follower needed one more rule.** A long poll on a pinned node that is cut off times out, as on an idle ledger, and the lag check ran only after
an answer. It now runs after a timeout too. The other nodes raise the client's checkpoint, and the next request fails.

**Cost.** A member's pinned read of pages with bare hashes also reads them from `max_faulty` further nodes, as every other read does. A node that is behind, such
as one with a full disk, serves only bounded reads. On a forked `enclave-only` ledger, a member's pinned read now reports the fork, so the tests that show both sides
read as an auditor with `--count`.

`list --stream --count` first failed with one node too, although each of its receipts is proved: it asked a quorum for the stream's length. If that takes
500 ms, it now requests the last entry of its range, which proves that the range exists. Requesting it at once would add a payload to every such list.

**Confirmations without payloads.** The copies cost most on a slow link. A member read about 4 MB of its own payloads and one bare hash over 3 Mbit/s: 11 s pinned in 0.7.0, 109 s pinned with this rule, and 89 s and 109 s
unpinned (one run each). `export` and `list` request no copy of a long page, and took 13 s and 15 s.

One bare hash made each confirming node send the whole page. A page of 2 MiB takes 5.6 s at that rate, so two copies at once exceed the timeout of 10 s. The reader then discards them, and starts again with short pages.

| Option | Result |
|---|---|
| Confirm only the positions from the first bare hash to the last | Not built. It saves nothing where members' entries alternate |
| One request per run of bare hashes | Not built. A page can have 4,096 runs |
| `omits_entries`: the node sends a marked hash for each entry that the caller may see | Chosen. The client puts its own entries in, and verifies the page as before. If it lacks a marked entry, it reads the whole page from that node |

The rule is the same: an honest node marks every entry that it would have sent. A false mark costs one page from that node. Nodes of 0.7.0 ignore the field and send the page.

With 4,000 own entries of 1,000 bytes and four bare hashes, on seven nodes behind one proxy of 3 Mbit/s, a read took 49.5 to 49.6 s before and 11.9 to 12.0 s after, pinned or not.
Those are three concurrent runs of each. The payloads alone take 10.7 s. This ledger did not reproduce the 109 s.

**An open time range.** A read by time first asked a quorum for the ledger's size. That times out while an entry is uncommitted, so a pinned read no longer named the open range.
The search is now first. Dropping the quorum would trust `max_faulty + 1` nodes of an epoch that may have ended, so it follows, and a new epoch repeats the search.
