# An audit condemned a node whose archive was set up or moved meanwhile

**Found by:** an independent model tester of the operator's tools.

**How it showed:** `audit --data-dir` of a running, intact node exited 1 with `damaged` at a segment that the node had evicted ahead of it.

**Cause:** The reader read the manifest again only if it had started with one, and took its files but not its URL.

**Fix:** For each file that is not local, the reader compares the manifest's URL, and continues with the archive that it names.

**What failed:** Another tester found that an audit without access to the new server now exits 2, although the old one has every object. A fallback to the old archive after a failed probe fixed that.
A third tester showed that a short outage then bound the audit to an archive that was being deleted, which gave a false `damaged`. A refusal is the smaller defect, so the fallback was removed, and the refusal is a known issue.

**Cost:** One read of the manifest per read of an archived segment. It is not measured.

**Test:** `a_reader_follows_an_archive_that_is_set_up_and_then_moved`.
