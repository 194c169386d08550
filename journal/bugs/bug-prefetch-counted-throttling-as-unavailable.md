# A prefetched part's throttling counted as a server error

**Found by** the developers: `a_throttled_object_counts_as_lost_only_if_one_part_stays_throttled` failed now and then.

**Symptom.** After a long throttled part had been read, the first HTTP 503 of the next part counted as `unavailable`, and not as `throttled`.
From reading, only that count was wrong, because the retries were classified correctly.

**Cause.** A request classified its own error. The prefetch of the next part could fail before the verification had [cleared the record](bug-throttled-object-counted-as-lost.md) of the first.

**Fix.** The reader classifies an error when it uses the response.

**Rejected.** Classifying only errors of the recorded part: a restoration must skip every part of an object that gives only HTTP 503.

**Cost.** None.

**Test.** That test. Run side by side, it failed in 5 of 24 runs without the fix, and in none of 24 with it.
