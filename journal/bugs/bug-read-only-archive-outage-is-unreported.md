# A node without `[archive]` counted as a complete copy during any outage

**Found by** a model that read the code.

**Symptom.** A node that had stopped archiving stayed a complete copy while the archive with its history was unreachable.

**Cause.** Only the archiver's rounds recorded an outage.

**Fix.** The thread that replaces the archiver lists the log's prefix every 10 s, and saves the outage like the archiver. A marker would not do, because archives of 0.2.0 have none.

**Cost.** One short listing per 10 s and part of the log.

**Test.** `a_node_without_archiving_reports_an_outage_also_after_a_restart`.
