# Deleting two messages changed the encoding of 14 others

**Found by:** the developers, from reading the changes since 0.8.0. No release had it.

**How it showed:** It did not. Nodes of 0.8.0 and of this build both announced protocol version 5, and would have read each other's polls, clocks and statements as other messages.

**Cause:** A message's tag is the index of its variant. The two messages that set the rate of a catch-up were deleted from the middle of the enum.

**Fix:** Both variants are back, and are ignored. A node of 0.8.0 that gets no answer keeps its initial rate of 100 MB/s above the ledger's growth.

**Test:** `each_variant_keeps_its_tag_of_protocol_version_5`.
