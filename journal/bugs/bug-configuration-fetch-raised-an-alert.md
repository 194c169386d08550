# `configuration fetch` raised the alert for refused keys

**Found by:** an independent model test of the manual.

**How it showed:** After `configuration fetch --key host.key`, as three runbooks have it, every node logged a refusal of a current key, and raised `NuvaleKeyRefused`. `nuvale epochs` shares the code.

**Cause:** The command also asked each node for its status, to find one that is ahead. Nodes refuse that call to a host key.

**Fix:** Only a key with a client role asks for the status.

**Cost:** None. The refused calls had no result.

**Test:** `test_a_host_key_fetches_the_configuration_without_a_refusal`.
