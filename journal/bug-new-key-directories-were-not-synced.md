# A power loss after `keygen` lost the new keys

**Found by:** an independent model tester of the core.

**How it showed:** On a simulated file system that drops unsynced directory entries, `keygen node` lost both keys and the counter, and `init` lost each `node.toml`.

**Cause:** Only the deepest new directory was synced, and `node.toml` not at all.

**Fix:** `create_directories` syncs the parent of each directory that it creates, for keys, counters and certificates. `node.toml` is created like a key.

**What failed:** Another tester found that the first version failed below a directory without read permission. It now syncs the file system there (`test_a_key_is_created_below_an_unreadable_directory`).

**Cost:** One sync per new directory.

**Test:** `test_every_new_file_and_directory_is_synced`, which checks the system calls and causes no power loss.
