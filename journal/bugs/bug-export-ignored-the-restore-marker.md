# An export without the counter ignored a declared restore

**Found by:** an independent model tester of the operators' tools.

**How it showed:** `recovery export --ignore-counter` accepted a log beside the file `restored`.

**Cause:** The export treated that file as a restored counter, which the option ignores.

**Fix:** Every export refuses it.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_restore_marker_applies_to_one_start`.
