# A holder of read-only TLS files could lock the member out

**Found by** an independent review of [the fix for dropped addresses](bug-security-log-dropped-addresses.md), which caused it. No release had it.

**Symptom.** The TLS files of `nuvale certificates` connected once from each of 256 addresses to each node. The member, who alone had the signing key, could no longer append.

**Cause.** A node bounded its security log by refusing a key's 257th address in a minute. The files authenticate as the member's key, so they used its quota.

**Fix.** The refusal is deleted. A key with more than 16,384 subjects has them all written and forgotten, which bounds memory and loses no address. If the writer stalls and a key
reaches 32,768, its further records lose their address and count as dropped, which raises an alert.

**Options**, compared on paper. No log can have a bounded rate, name every address and refuse nobody, so one of the three has to go.

| Option | Why not |
|---|---|
| A quota per certificate | One reader still locks out all who share its files, and a thief of the key makes any number of certificates |
| Delay the connections beyond the limit | The member waits in the same queue |
| Omit the address, or log its prefix | A thief hides its address behind its own flood |
| Forget each subject beyond the quota once it is written | Each open connection then writes four records a second per method, instead of one a minute |

**Cost.** The log grows by a record of about 250 bytes per new address and kind of event. By that arithmetic, about a million handshakes from distinct addresses rotate the default 256 MiB away,
with other keys' records. The files name the key that did it, and a collector on another machine keeps the rest.

**Tests.** `test_each_address_of_a_busy_key_is_logged` now uses 300 addresses. `every_address_of_a_busy_key_is_logged_in_bounded_memory` replaces the unit test that demanded the refusal.
`a_stalled_writer_bounds_memory_and_counts_dropped_records` covers the last limit.
