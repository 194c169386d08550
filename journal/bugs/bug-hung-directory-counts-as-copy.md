# A node without `[archive]` stayed a complete copy while its directory hung

**Found by** an independent model tester of the operators' tools.

**Symptom.** With the archive's FUSE file system paused for 160 s, reads of archived entries failed and `status` said that no action was needed.
A bucket that permitted listings and denied all reads was not reported either.

**Cause.** The thread that records outages first listed the directory for the archive's ID, without a timeout, and never returned. The archiver and
the challenge made the same call. The check for an outage only listed objects.

**Fix.** The listing runs on the archive's threads with the request timeout. Its timeout counts as an outage. The check reads one byte of the oldest segment, or else of the newest.
On real nodes with a paused FUSE mount, the node stopped counting after 68 s. Before, it still counted after 110 s.

**Failed attempt.** Identifying the archive only after a successful check left an unreadable one without its ID, so it could count apart from the nodes that share it.

**Cost.** One read of a byte replaces one listing per 10 s. The loss of both those segments counts as an outage.

**Tests.** `identifying_a_directory_fails_at_the_timeout_while_file_operations_hang`, which simulates the hang by blocking the threads for file operations,
`a_node_without_archiving_reports_an_archive_that_it_can_list_but_not_read` and `a_node_without_archiving_identifies_an_archive_that_it_cannot_read`.
