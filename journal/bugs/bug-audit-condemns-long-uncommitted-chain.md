# The audit called a long uncommitted chain invalid

**Found by** a model that reviewed the code.

**Symptom.** 2 GiB of records without a commit gave `invalid`, also for an intact log.

**Cause.** The bound on memory counted repeated blocks, which take none, and assumed a limit on the uncommitted chain. Each leader change can extend that.

**Fix.** The count restarts at each higher justification, which needs a quorum, and leaves out the repeats of a log. A faulty leader alone still cannot exceed it.

**Cost.** The audit holds as many uncommitted blocks as the node did.

**Test.** `only_blocks_under_one_justification_exceed_the_limit`, with simulated lengths.
