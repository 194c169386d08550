# The start of one list and the rest of another verified as one

**Found by:** a review by reading.

**How it showed:** An inbox that was cut after `k` lines, followed by another response without its first `k` lines, had the right markers on every line.

**Cause:** A list without a common index had only counts, and nothing tied a line to its list.

**Fix:** Each later line of such a list has a link marker, which is derived from the first line. The independent verifier has the same rule.

**Cost:** 25 bytes per line. Verifiers of 0.8.0 ignore the marker.

**What remains:** An independent test of clients found that two different queries can have the same first line, and so the same link. Mixing the query into the link would close that. It changes both verifiers, and was not tried.

**Tests:** `the_rest_of_another_list_completes_no_list_without_indexes`, and `known_issue_the_rest_of_a_list_with_the_same_first_line_completes_no_list`.
