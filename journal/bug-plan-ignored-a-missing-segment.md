# A recovery plan counted a missing segment as held

**Found by** an independent model tester of the operators' tools.

**Symptom.** Two survivors were still fetching their history, and the third had lost an old segment. `plan` named no loss, although no node could serve those entries.

**Cause.** A report listed only the gaps of a join. An export replays the log from the last index snapshot, so it never opened older segments.

**Fix.** The export checks the seal of each unarchived segment, and scans those that lack one or have known damage. The index maps the damaged bytes to positions,
which the report lists as missing. If that fails, all positions of that part of the log count as missing. A refusal of the export would have cost a survivor
whose last blocks are intact.

**What remains.** Archived objects count as held, and so do altered bytes that nothing has read.

**Cost.** One short read per unarchived segment, and a scan of the last one.

**Test.** `missing_positions_include_lost_segments_and_known_damage`, in `crates/storage/tests/storage/known_damage.rs`.
