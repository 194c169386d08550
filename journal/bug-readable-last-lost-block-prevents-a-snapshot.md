# No history is copied if the last lost block is readable

**Found by:** an independent model tester of the recovery fixes.

**How it showed:** One chunk of an archived segment was altered on both survivors, and the plan signed the whole segment as lost. In 3 of 11 runs, the new nodes copied none of the 3,100 later entries.
Release 0.5.0 never copies them.

**Cause:** The survivors can repair each other's blocks outside that chunk. `DerivedSnapshots::derive_snapshot` probes only the last lost block, and derives nothing if it is readable.

**Not fixed, and not attempted:** It would have to find the last unreadable block of the loss.

**Test:** none.
