# Unrequested pages of blocks were decoded

**Found by** a review, from reading.

**Cause.** The transport decompressed and hashed the batches of every `CommittedPage`, before the replica dropped one that it had not requested. A faulty peer so took processor time, about as much as with a flood of batches.

**Fix.** Catch-up uses the table of open requests that history pages already had.

**Cost.** A page whose request has left that table is decoded on the consensus thread.

**Test.** `only_the_first_page_for_a_request_is_decoded` covers the table. No test shows that the transport skips an unrequested `CommittedPage`.
