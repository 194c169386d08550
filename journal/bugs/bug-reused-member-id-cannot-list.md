# A member with a reused ID could not list its entries

**Found by** the developers, from reading. Reproduced on real processes, with a hand-made recovery proof in place of a ledger of release 0.1.0.

**Symptom.** In an archive outage, `list --since` and `export --since` exited 3 for local entries. The test then showed more: with a working archive,
`list` exited 1 at the first stream of the former member.

**Cause.** Nodes stated neither a head nor a length to such a member, because the stream may be the former member's. The client asked for the head of every listed stream, and failed on a refusal.

**Fix.** Nodes state lengths to it, which the refusals of reads by sequence number reveal anyway. They still state no head, which would let it continue the former member's stream.
If the search for the head is slow, a reader with a time bound uses the length at the range's end. After a refusal, it skips a stream that has not grown since the member's start.

**Cost.** For such members only: up to 0.5 s more per stream in an outage, and two requests per stream of the former member.

**What remains,** from reading. Its append to an own stream whose last entry is archived needs the archive. A stream with entries of both members needed [a further fix](bug-stream-of-two-members-is-refused.md).

**Test.** `a_member_with_a_reused_id_lists_its_entries_and_needs_no_archive_for_a_local_time_range`.
