# A running enclave kept writing a deleted counter

**Found by:** an independent model tester of the core.

**How it showed:** The counters of three running nodes were deleted in turn, and `status --verify` passed each time. After a clean restart, nothing committed.

**Cause:** The enclave writes through descriptors that it has opened at its start, and never compared them with the path.

**Fix:** Before each request that may write, the enclave looks the name up in its open directory. If the file is gone, or is an earlier copy of its own, it locks the new file and writes its counter there.
Any other counter, or a deleted directory, ends the enclave, because another one may have run. Exiting in every case would stop the ledger when one cleanup hits three nodes.
A lookup by path would take a lazy unmount for a deletion, and leave the real counter outdated. A directory that is moved away, and a file that is overwritten in place, still show only at the next start.

**See also:** [Replacing or moving a running enclave's counter stopped appends](bug-counter-rewrite-stopped-appends.md).

**Cost:** Two `stat` calls per vote. They are not measured separately.

**Test:** The five tests named `a_running_enclave_...`. That of a moved directory also passes without the fix.
