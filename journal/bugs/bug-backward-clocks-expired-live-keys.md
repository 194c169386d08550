# Clocks that showed eight past days expired all live keys

**Found by:** an independent test of the operator's tools, before the key index was released.

**How it showed:** A key committed at position 2. The nodes' clocks showed eight different earlier days within 20 s, and were corrected. A repeat by a client with the right time committed again, at position 12.

**Cause:** To save memory after a time that was far ahead, the start of a day ignored a block once blocks of eight earlier days followed it. Here the ignored blocks were the true ones.

**Fix:** The rule is deleted. [Other options](../key-index.md#time).

**Cost:** A block whose time is far ahead keeps all later keys until that time has expired.

**Test:** `no_number_of_earlier_days_expires_a_key`. It replaces a test that also required the deleted rule, whose other half is now `known_issue_keys_expire_after_a_block_whose_time_is_a_year_ahead`.
