# A list without its first and last lines verified

**Found by:** a review of the threat model's limits.

**How it showed:** `verify` exited 0 for a gateway's list after `sed '1d;$d'`, or after the loss of its first line and a truncation.

**Cause:** Only the first and last lines had markers, so that a line from the middle would verify alone. That reason was weak: the first and last lines never did, so the manual already told users to strip selected lines.

**Fix:** Every other line has the ordinal marker that inboxes had. Outside a list, it must follow as many lines as it states. The independent verifier has the same rule.

**Rejected:** A count marker on every line, which needs no change of a verifier. That marker also permits a gap, so a truncated list could continue with another one that lacks its start.

**Cost:** Up to about 20 bytes per line. A line from the middle verifies alone only without its leading white space. Verifiers of 0.8.0 ignore the marker.

**What remains:** Saved lists of earlier releases have no such markers, and whoever removes the markers leaves valid single receipts. Only a statement's signed counts show that.

**Tests:** `a_list_without_its_first_and_last_line_is_incomplete`, which was expected to fail, and `test_a_list_without_any_part_is_incomplete` for all four verifiers.
