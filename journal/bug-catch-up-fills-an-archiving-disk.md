# A catch-up fills a small disk although the archive works

**Found by:** an independent model tester of the storage fixes.

**How it showed:** A node with a disk of 30 or 50 MB missed 100 or 200 MB. After its start it stayed `disk_full` in 6 of 6 runs, with no backlog of uploads. Disks of 100 and 200 MB passed with a lag of 300 MB.
Release 0.5.0 fails likewise.

**Likely cause, not confirmed:** Only a written snapshot releases segments to the archiver, and each new snapshot replaces the pending one. A catch-up commits far ahead of the log's writes, so the pending one ends beyond what fits.

**Not fixed, and not attempted:** The writer could keep the oldest pending snapshot that releases a segment.

**Test:** the expected failure `test_an_archiving_node_catches_up_on_more_than_its_disk_holds`. It passes with a disk of 300 MB.
