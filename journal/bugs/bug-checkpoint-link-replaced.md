# A checkpoint file that was a symbolic link was replaced

**Found by:** an independent model tester of the clients.

**How it showed:** The link's target stayed old. After a deployment had created the link again, a read omitted an acknowledged
append.

**Cause:** `replace_file` renamed its temporary file over the link.

**Fix:** `replace_file` follows links for all its callers, also to a target that does not exist yet. The checkpoint file resolves
its path once, so that the lock and the other files are beside the target.

**Cost:** One `lstat` per replacement.

**Test:** `test_a_symbolic_link_keeps_leading_to_the_checkpoint`.
