# The security log dropped the address of a busy key

**Found by:** an independent model test of the manual.

**How it showed:** After an auditor had fetched 40 members' statements from one node, a copy of its key read 46,219 entries there from another address. That node logged no address.

**Cause:** A key's events beyond 32 subjects in a minute were merged into one record without an address.

**Fix:** A connection, a read and an operator's action keep their address, and lose only their details. No log of bounded size can name any number of addresses, so a node admits no connection from a 257th
address of one key within a minute, and counts that as a refusal.

**Rejected:** A second quota only for addresses moves the defect to a thief who fills it first. A limit of 1,024 addresses lets one key write four times as much, and so rotate its own traces away sooner.

**Cost:** A thief with 256 addresses can keep the key's holder from connecting to a node from a new address. It raises `NuvaleKeyRefused` by that.

**Later:** That cost was a defect, and [the limit was deleted](bug-tls-files-locked-the-member-out.md).

**Tests:** `test_each_address_of_a_busy_key_is_logged` and `every_address_of_a_busy_key_is_logged_in_bounded_memory`.
