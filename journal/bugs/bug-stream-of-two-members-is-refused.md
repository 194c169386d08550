# A member with a reused ID could not list a stream that it had continued

**Found by** the developers, from reading. Reproduced on real processes. A hand-made recovery proof and submission stood in for a ledger of release 0.1.0, which let the new member continue the former one's stream.
An independent model tester showed it with the real 0.1.0, and that script passes with the fix.

**Symptom.** `list` was refused, with and without `--stream` or `--since`, and so was `read --node`. `export` and `append` worked.

**Cause.** Nodes refuse the former member's entries. The listing started at sequence 0, and both the search of a time range and the check of a pinned page probed those entries.

**Fix.** A listing starts no earlier than the member does. After a refused probe, the client takes the stream's length at that position from `max_faulty + 1` nodes, also if it is pinned.

**Cost.** For such members only: a binary search per listed stream. On a stream of both members, a pinned client needs other nodes, and the length at the member's start may need the archive.

**Test.** `a_member_with_a_reused_id_reads_its_part_of_a_stream_of_the_former_member`.
