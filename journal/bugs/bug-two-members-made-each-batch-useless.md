# Two members' conflicts could make every shared batch useless

**Found by:** a review by reading. It was shown only in a unit test.

**How it showed:** Two members each filled half of a batch with conflicting keys. The batch was discarded, so the other members at that origin waited for a second one, each time.

**Cause:** The origin isolated only a single member that had three quarters of a batch.

**Fix:** Members that had a conflict in a discarded batch also count as one for a minute. Each can so delay the others once a minute. An origin cannot know a member's first conflict beforehand.

**Rejected:** One batch per member with keys, which would be up to 400 batches per interval. Exempting conflicts from the rule on useless batches, which would let a faulty origin replay them for free.

**Test:** `two_members_conflicts_make_only_one_batch_of_another_member_useless`.
