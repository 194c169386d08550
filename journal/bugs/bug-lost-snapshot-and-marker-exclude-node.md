# A lost snapshot excluded a complete node once the marker was lost too

**Found by:** an independent model tester of the archive's listing.

**How it showed:** A node without `[archive]` served every entry, but `status` kept reporting "Data awaits repair".

**Cause:** It dropped the optional snapshot only after reading the marker, which such a node never writes again.

**Fix:** The oldest and the newest segment identify the archive too.

**Cost:** Without the marker, two more requests per lost snapshot.

**Test:** `a_node_without_archiving_drops_a_lost_snapshot_also_without_the_marker`.
