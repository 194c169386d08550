# An audit condemned a node whose archive was set up or moved meanwhile

**Found by:** an independent model tester of the operator's tools.

**How it showed:** `audit --data-dir` of a running, intact node exited 1 with `damaged` at a segment that the node had evicted ahead of it.

**Cause:** The reader read the manifest again only if it had started with one, and took its files but not its URL.

**Fix:** For each file that is not local, the reader compares the manifest's URL, and continues with the archive that it names.

**What failed:** The first version always switched, so an audit without access to the new server exited 2 although the old one had every object. Another tester found that. The reader now probes the new URL once, and otherwise uses it only for files that the old one lacks.

**Cost:** One read of the manifest per read of an archived segment. It is not measured.

**Test:** `a_reader_follows_an_archive_that_is_set_up_and_then_moved` and `a_reader_keeps_its_archive_if_it_cannot_reach_the_new_one`.
