# The audit could not list some intact archives

**Found by** an independent model tester of backup and audit, and one of system faults.

**Symptom.** `audit --archive` listed the first page forever if the store sent an empty continuation token, and exited 3 on a
`lost+found` that only root can read.

**Cause.** Only an absent token ended a listing, and every child of the URL counted as a copy.

**Fix.** An empty token ends it too. A child that cannot be listed is skipped unless it has the name of a node's prefix. Readable
copies under other names are still audited.

**Cost.** None.

**Test.** `an_empty_continuation_token_ends_a_listing` and
`an_unreadable_directory_is_an_error_only_if_it_has_the_name_of_a_copy`.
