# The terms of keys, and their window

**Problem.** Independent tests showed three faults of [the envelope index](envelope-index.md): [a chosen collision](bugs/bug-member-blocked-the-key-of-another.md),
[an unknown window after a start](bugs/bug-repeat-conflicted-with-an-expired-key.md) and [a window that one header moves](bugs/bug-clock-error-committed-a-key-twice.md).
Only the chosen options were built. The figures of the others are calculated.

## Terms

| Option | Result |
|---|---|
| The member's low bits in the 16 unused ones | No new format, but IDs that are equal modulo 65,536 still collide |
| 62 bits of a hash under a secret of the node | No growth. The secret is one more file that can be lost or copied, and any member's key can collide by chance: once in 4 hours at the peak with 2 billion keys, each a read of the log or the archive |
| The whole digest of 128 bits | 8 bytes more per key than the choice, on disks that never archive the index |
| 62 bits and the whole member ID | Chosen. No other member's entry is ever a candidate. A chance collision takes two keys of one member: 2^-33 per lookup if it has 500 million |

The hash is public, so a member can still set the Bloom filter's bits of another's key. That costs the lookup one descent of that run's tree, at most 4 pages and no entry. An absent key does that by chance in one run of 1,700.

## Runs of 0.8.0

| Option | Result |
|---|---|
| Delete and rebuild them | Least code. A rebuild takes 2 s per GB, so 35 minutes for the 1 TB of 8 days, and 11 days for an inbox's 480 TB. A rolling upgrade is faster, and would leave no node that answers |
| Convert them | Impossible: the missing bits are only in the log |
| Search them with shortened terms | Chosen. One more page decoder. They are never merged, and stay as many as they were |

## The window

The first idea was to refuse lookups until the start is known. That search may need the archive, so a restart during its outage would stop all keyed appends.
A start in a file would be missing after the upgrade, a join or a lost `index/`. Neither is needed if the lookup returns the *last* use: a longer range then changes the answer only for a key
whose last use has expired, and that entry's own header shows it. Only such a key, and no new one, may then need the archive.

Against wrong clocks, a node could limit the window's advance by its monotonic clock. That fails across a restart, and nodes would disagree. A client could refuse to append while the ledger's time is
far ahead, which stops payments. With the client's time in the request, they continue, and all nodes give one answer.

## Open

[The key index](key-index.md) has since replaced these terms, and gives each key its own outcome.
