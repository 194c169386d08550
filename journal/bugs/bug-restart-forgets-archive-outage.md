# A restart made nodes with a lost, shared archive count as separate copies

**Found by** an independent model tester of the operator's tools.

**Symptom.** Six nodes had lost their shared archive. After their restarts, `status` counted 7 copies for a minute, and permitted wiping the only real one.

**Cause.** The archive's ID and the start of its outage were only in memory, and a node without an ID counted as a copy on its own disk.

**Fix.** The archiver saves both in `archive.status` when they change. Archives without a saved ID share one until they are reached. Treating every archive
as lost until its first response would have made a node unready at once after a restart in a short outage.

**Cost.** One small write at the start and at the end of an outage. An outage that begins while the node is down still gets its minute.

**Test.** `a_restart_keeps_the_id_of_the_archive_and_the_start_of_its_outage`.
