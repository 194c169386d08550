# A power loss after `keygen` lost the new keys

**Found by:** an independent model tester of the core.

**How it showed:** On a simulated file system that drops unsynced directory entries, `keygen node` lost both keys and the counter, and `init` lost each `node.toml`.

**Cause:** Only the deepest new directory was synced, and `node.toml` not at all.

**Fix:** `create_directories` syncs the parent of each directory that it creates, for keys, counters and certificates. `node.toml` is created like a key.

**See also:** [`keygen` failed once below a directory without read permission](bug-keygen-failed-below-unreadable-directory.md).

**Cost:** One sync per new directory.

**Test:** `test_every_new_file_and_directory_is_synced`, which checks the system calls and causes no power loss.
