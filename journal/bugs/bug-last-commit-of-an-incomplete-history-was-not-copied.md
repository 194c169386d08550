# The last commit of an incomplete history was never copied

**Found by** the setup of `a_backup_that_lacks_only_empty_blocks_completes_the_history`, which timed out in a full run and in 1 of 3 repeats.

**Symptom.** A node restored from a backup had all 1,200 entries, and then joined. A peer that fetched its history from that node stayed at "lacks 71 entries".

**Cause.** A fetcher stores blocks only under a certificate. The server finds a block's certificate between that block and the next one, and omits the tip's certificate
for a part of the history. So the last commit of an incomplete part had none. The test passed whenever that commit had no entries.

**Fix.** A page that ends at the last block of a part of the history carries that part's last certificate. The recipient verifies it like any other.

**Cost.** One lookup in memory per page.

**Tests.** `an_incomplete_history_has_the_certificate_of_its_last_block`, and the setup of the test above.
