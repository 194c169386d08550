# An audit called a restored node invalid

**Found by:** an independent model tester of the operator's tools.

**How it showed:** A backup ended with blocks that a leader change had discarded. Its restored node joined from a snapshot, and its audit exited 1 instead of 3 until it had the history.

**Cause:** The check for a gap between two parts of a log compared heights only.

**Fix:** The audit also reports a gap if the earlier part has neither the parent of a first block of the joined part, nor a commit at that height.
Comparing digests alone would turn a fork between the parts, or a damaged parent, into exit code 3.

**Cost:** The audit reads about two more segments per join.

**Test:** `discarded_blocks_do_not_hide_the_gap_before_a_joined_part`.
