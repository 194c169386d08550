# An upgrade during an archive outage stopped keyed appends

**Found by:** an independent test of the operators' tools.

**How it showed:** After a rolling upgrade from 0.8.0 with unreachable archives and a short local log, new keys timed out.

**Cause:** The runs of 0.8.0 lack its last positions. The backfill read those together with archived ones, failed, and wrote nothing.

**Fix:** The positions after the last such run are a gap of their own, which is written first.

**Test:** `keys_after_a_run_of_release_0_8_0_are_indexed_without_reading_its_entries`.
