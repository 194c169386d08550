# An export gave no hint while its archive hung

**Found by** the developers, from an untested lead.

**Symptom.** With an S3 endpoint that accepted connections and never answered, `recovery export` named no remedy within 90 s.

**Cause.** Its only sign of the scan was a counter on a terminal. It must wait for the archive's timeouts, because an early end would report intact history as missing.

**Fix.** It says first what it reads, and names `--skip-archive`. The wait is unchanged.

**Cost.** Not measured.

**Test.** `an_export_names_its_remedy_before_it_waits_for_a_hung_archive`.
