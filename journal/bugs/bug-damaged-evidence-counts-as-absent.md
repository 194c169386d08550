# `nuvale check` took a damaged evidence file for no evidence

**Found by** a model's review of the design, from the code.

**Symptom and cause.** `read_stored_evidence` skipped a damaged or unreadable file without a message, so a check of a data directory
saw less evidence than the node had stored.

**Fix.** It returns an error that names the file. A node still warns at its start, and gets the proof again from its store or its peers.

**Cost.** None.

**Test.** `a_damaged_evidence_file_does_not_count_as_absent`.
