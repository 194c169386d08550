# `recovery export` ignored a moved archive

**Found by** an independent test of the operators' tools.

**Symptom.** The export of a restored backup tried the archive's former URL for 60 s and failed, also with `--skip-archive`.

**Cause.** Only the backup's manifest gave the URL, and that option shortened only the replays that can be deferred.

**Fix.** The export also tries the URL of `node.toml`, as an audit tries those of `--archive`. The option applies to every replay.

**Cost.** None.

**Tests.** `an_export_reads_a_moved_archive_at_the_url_of_the_settings`.
