# A removal counted nodes whose archives were unreachable

**Found by** an independent model tester of the operator's tools.

**Symptom.** In an outage of the archives, `configuration submit` removed the only complete copy, although `status` said that the
history was at risk.

**Cause.** The challenge reached the archive only through its 32 random entries, which miss an evicted share of 1% in 72% of the
draws.

**Fix.** Each challenge reads the start of the oldest and of the newest archived segment of every part, past the cache. The outage
that health reports would not do: it lags, and a node that has stopped archiving reports none.

**Cost.** Four small requests per part and challenge.

**Test.** `a_challenge_fails_without_the_archive_although_it_samples_no_archived_entry`.
