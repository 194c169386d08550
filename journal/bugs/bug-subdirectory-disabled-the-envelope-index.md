# `lost+found` disabled the envelope index

**Found by:** an independent model test of storage.

**How it showed:** With a file system of its own on `index/envelopes/`, keyed appends timed out after a restart.

**Cause:** The start removed every path that was no current run, failed on a directory, and loaded no run before it succeeded.

**Fix:** It considers only the names of runs and of their temporary files. That costs nothing.

**Test:** `other_files_in_the_index_directory_are_ignored`.
