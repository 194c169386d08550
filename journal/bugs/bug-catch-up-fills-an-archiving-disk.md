# A catch-up fills a small disk although the archive works

**Found by:** an independent model tester of the storage fixes.

**How it showed:** A node with a disk of 30 or 50 MB missed 100 or 200 MB. After its start it stayed `disk_full` in 6 of 6 runs, with no backlog of uploads. Disks of 100 and 200 MB passed with a lag of 300 MB.
Release 0.5.0 fails likewise.

**Cause:** Only a written snapshot releases segments to the archiver, and each new snapshot replaced the pending one. A catch-up commits up to 64 MiB ahead of the log's writes, so the pending one ended beyond what fit.
A postponed snapshot also waited for the next commit, which a full disk prevents.

**Fix:** The writer keeps each pending snapshot that releases a segment, and writes the newest one whose log is durable, also without a commit. Above 32, it removes the one with the closest neighbors.

That alone failed the test. The log reported its durable end and checked the reserve only once its buffer had 4 MiB or its queue was empty, and each new segment emptied the buffer. It now also does so at each seal.

The tester's script then passed, but its logs showed failed writes of the snapshot and the manifest. The log measured the free space only every 100 ms, and a write or a preallocation could exceed a small disk's whole reserve.
Without an archived local file, nothing could then be freed. Both now end at the space that was free beyond the reserve, so the log takes at most one record of it.

The Python test still failed in 4 of 5 runs on a loaded machine. A snapshot waited for every appended record, and the committer can be several pages behind those. One that releases a segment now waits only for its
committed blocks and last votes, if the other records reach a later segment. At the end of an epoch it waits as before, because the log must have that certificate.

**Rejected:** Keeping only the oldest and the newest. The oldest frees one segment, and the node then stops in the same state.

**Cost:** Up to 32 copies of the stream heads in memory while the log is behind by that many segments. With the default segment length there are at most two.

**Tests:** `commits_beyond_the_free_space_release_the_segments_that_are_written`, `blocks_that_are_appended_far_ahead_of_their_commits_delay_no_release` and `a_backlog_of_writes_leaves_the_reserve`, with simulated disks, and `test_an_archiving_node_catches_up_on_more_than_its_disk_holds`.
