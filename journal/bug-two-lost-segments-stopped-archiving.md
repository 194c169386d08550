# The loss of the two newest segments stopped archiving

**Found by** an independent model tester of archives, who tried to break earlier fixes.

**Symptom.** An archive lost its two newest segments and their tags. The node still had both files, and restored, uploaded and evicted nothing.

**Cause.** The [check for an outdated copy](bug-outdated-archive-at-same-url.md) failed every round before the restoration.

**Fix.** If both are absent, the URL must hold the newest segment that is no longer local. An outdated copy that has this segment has all
earlier ones, and the node has all later ones, so the restoration makes the URL complete.

**Cost.** An outdated copy at the same URL that lacks only local segments is indistinguishable from that loss. The node completes and uses it,
and reports `missing` objects in place of `foreign`. A URL that also lacks the newest evicted segment remains foreign.

**Test.** `the_two_newest_segments_are_restored_from_local_files` and `lost_newest_segments_are_restored_only_if_all_of_them_are_local`.
