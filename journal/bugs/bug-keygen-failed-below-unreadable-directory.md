# `keygen` failed once below a directory without read permission

**Found by:** an independent model tester of [the sync of new key directories](bug-new-key-directories-were-not-synced.md), which caused it.

**How it showed:** Below a directory with mode 1733, `keygen` exited 2 with "Permission denied". A repeat exited 0, without syncing the new directories.

**Cause:** `create_directories` opened that directory to sync it, after it had created the others.

**Fix:** It syncs the file system there.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `test_a_key_is_created_below_an_unreadable_directory`.
