# Listing a busy stream did not end

**Found by:** independent model testers of the clients and the connectors.

**How it showed:** `list --stream`, `list_receipts` and the gateway's list ran until the appends stopped.

**Cause:** Without a time range, the reader's range ended at `u64::MAX`, so it stopped only when a quorum had no further entry.

**Fix:** The reader fetches the stream's head before its first page, and ends there.

**Cost:** The quorum that the end of a list always needed is now asked at its start.

**Test:** `a_list_of_receipts_ends_while_its_stream_grows`.
