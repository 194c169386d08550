# Replacing or moving a running enclave's counter stopped appends

**Found by:** an independent model tester of [the check for a deleted counter](bug-deleted-counter-went-unnoticed.md), which caused it.

**How it showed:** On two of four nodes, the counter from `init` was renamed over the current one, and both exited. A counter that was moved away, and back after a stop, was outdated. Appends stopped in both cases.

**Cause:** The counter from `init` has no secret, so it counted as another enclave's. A renamed file counted as deleted.

**Fix:** The enclave takes the initial counter of its key for an earlier copy. A renamed file gets a second link.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** The tests named `a_running_enclave_...`.
