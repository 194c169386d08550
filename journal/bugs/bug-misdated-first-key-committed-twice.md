# A key that the nodes' clocks had dated back committed twice

**Found by:** a review of the rule for expiry.

**How it showed:** On a ledger without a recent block, most clocks went back by over 7 days between a key's lookup and its commit. After their correction the key had expired. The guard against the wider case refused every client whose clock was a day ahead.

**Cause:** A key's age was the difference of two dates.

**Fix:** Only [the ledger's running time](../key-expiry.md) counts. That also lets keys expire after a block that is dated far ahead, and serves clients with any clock.

**Tests:** `no_jump_of_the_clocks_expires_a_key` and `keys_expire_after_a_block_whose_time_is_a_year_ahead`, which were expected to fail, and `a_key_that_slow_clocks_have_dated_commits_its_entry_once`.
