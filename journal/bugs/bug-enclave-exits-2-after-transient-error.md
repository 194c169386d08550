# An enclave exited with code 2 after a transient error

**Found by:** an independent model tester of the core.

**How it showed:** One `open` of `cluster.toml` failed with ENFILE or EIO. The unit does not restart after code 2, so three such enclaves stopped appends.

**Cause:** Every error of a file counted as a usage error. The node had been fixed, and the enclave had not.

**Fix:** Both use one classification, and exit with code 1.

**Cost:** None.

**Test:** `a_read_error_of_an_enclaves_file_is_no_usage_error`.
