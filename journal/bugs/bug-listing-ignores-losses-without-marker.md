# A listing ignored lost objects once the marker was lost too

**Found by:** an independent model tester of the archive's checks.

**How it showed:** With the scrubber off, the marker and 31 of 34 segments were deleted. After 85 s, the node still counted as a complete copy. That held without `[archive]`, and
during a long round since [that accepts an archive without its marker](bug-deleted-marker-excludes-readable-archive.md).

**Cause:** The listing took an absent marker for an outage, while the check for outages accepted a readable segment.

**Fix:** Both use one check, which accepts the marker or a segment.

**Cost:** Without the marker, up to two more requests per missing file.

**Test:** `a_listing_finds_a_missing_object_in_an_archive_without_its_marker`.
