# One member's flood of key lookups delayed the others

**Found by:** a test of floods of reads, as a known issue.

**How it showed:** With lookups on 200 connections, another member's reads at that node took about 100 ms. Its keyed appends include such a read.

**Cause:** Lookups were exempt from the limit on a key's time on the network threads, because appends wait for them.

**Fix:** They have a limit of their own, 1 ms in each 5 ms, and then use the pool for appends. A connection with four open lookups is not read while its key's share of that pool is exhausted.

**Test:** `the_key_lookups_of_one_member_do_not_starve_another`. Without the limit 1,536 responses overtook the other member's median lookup, and with it none.
