# A member with a reused ID could locate the former member's entries

**Found by** an independent model tester of the clients, from reading. No release had it.

**How it showed.** `ReadStream` gave that member a stream's length at any ledger size, so a search gave the position of each former entry. No payload was readable.

**Cause.** [The fix of its lists](bug-reused-member-id-cannot-list.md) removed the refusal of lengths altogether.

**Fix.** A node counts up to at least the member's start. **Cost:** none.

**Test.** `a_stream_has_the_same_length_at_every_size_before_the_members_start`.
