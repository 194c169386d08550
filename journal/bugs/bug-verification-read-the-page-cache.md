# A verification read the page cache

**Found by** an independent model tester of the newest storage fixes.

**Symptom.** The devices of three nodes had altered an entry whose pages were still cached. `status --verify` passed, the fourth node was wiped, and after a reboot no node had the entry.

**Cause.** A directory archive, and a log without direct I/O, are read through the page cache. The scrubbers and the check before an eviction used the same reads.

**Fix.** Each check of a whole local file or archived object first drops that file's cached pages.

**Cost.** After each check, reads of such a file go to the device once more. A hanging directory delays a check by one more timeout. No client can drop the cache of a file server or a device.

**Test.** `test_verification_finds_damage_below_the_page_cache`.

**See also:** [A verification passed a copy whose last commits were only in memory](bug-verification-passed-commits-in-memory.md).
