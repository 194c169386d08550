# An open writer stayed rejected after `--resume`

**Found by:** three independent tests.

**How it showed:** After one append during a suspension, the writer rejected every entry without a request.

**Cause:** A quorum's refusal ended all present and future entries, as a fork does.

**Fix:** It ends only the entries that were queued when its confirmation started. A writer with `first_sequence` then says that it must be opened again.

**Cost:** A suspended writer asks the nodes again for later entries.

**Test:** `an_open_writer_appends_again_once_its_member_is_resumed`.
