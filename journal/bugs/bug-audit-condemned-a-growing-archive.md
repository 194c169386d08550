# An audit condemned a directory archive during uploads

**Found by:** an independent model tester of the operator's tools.

**How it showed:** With 2,700 segments on ext4 and 45 uploads per second, 4 of 40 audits reported an existing segment as missing.

**Cause:** A directory is listed in hash order, so one listing can omit a new object and include a later one.

**Fix:** If a listing has a gap, a second one supplies the segments below the last of the first. Those existed before it started.

**Cost:** An archive with a real gap is listed twice.

**Test:** `a_listing_during_uploads_has_no_gap`.
