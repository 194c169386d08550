# Each failed sync left a staging file in a directory archive

**Found by** an independent model tester of publicly reported faults.

**Symptom.** While `fsync` failed with `EDQUOT`, every attempt left a whole segment with `#` in its name.

**Cause.** The library gives up its cleanup of a multipart upload before it syncs and renames the staging file.

**Fix.** The completion runs in a task that outlasts a timeout, and removes that object's staging files if it fails. Removing them
before each upload would let a delayed rename publish the next upload's partial file.

**Cost.** One listing of the directory per failure.

**Test.** `a_failed_completion_of_an_upload_leaves_no_staging_file`.
