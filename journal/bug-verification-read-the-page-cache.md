# A verification read the page cache

**Found by** an independent model tester of the newest storage fixes.

**Symptom.** The devices of three nodes had altered an entry whose pages were still cached. `status --verify` passed, the fourth node was wiped, and after a reboot no node had the entry.

**Cause.** A directory archive, and a log without direct I/O, are read through the page cache. The scrubbers and the check before an eviction used the same reads.

**Fix.** Each check of a whole local file or archived object first drops that file's cached pages.

**Cost.** After each check, reads of such a file go to the device once more. A hanging directory delays a check by one more timeout. No client can drop the cache of a file server or a device.

**Test.** `test_verification_finds_damage_below_the_page_cache`.

## Commits that were only in memory

The same tester found that a node with a full disk passed a removal's challenge, because a pass ended at the log's durable end. A pass now first waits until
everything that has committed is durable, and fails after 8 s. **Test:** `a_copy_is_not_verified_while_its_log_lacks_committed_entries`.
