# The repeat of an archived key failed new keys in an outage of the archive

**Found by:** independent tests of the clients and of the limits.

**How it showed:** A gateway repeated one archived key while all archives were unreachable. The new keys that it appended meanwhile timed out too.

**Cause:** A term had 62 bits of the key's hash, so each match took a read of its entry, and a lookup had one outcome for all keys.

**Fix:** [The key index](../key-index.md) stores whole digests, and `LookUpKeys` has an outcome per key. In format version 2, `FindKeys` must return sequence numbers, so it still reads each repeat's entry.

**Test:** `a_lookup_of_an_archived_and_a_new_key_needs_no_archive`.
