# An activation overwrote the listed host key

**Found by:** an independent model tester of the operators' tools, from reading.

**How it showed:** `keygen activate` stopped between its two renames, which the test simulates. The operator repeated `rotate` and `activate`. The node's listed host key was gone, so it needed another rotation.

**Cause:** `rotate` created a new `host.key.next`, and `activate` compared only the enclave key with the configuration.

**Fix:** It replaces the host key only with the listed one, and refuses if neither file has that.

**Cost:** None.

**Test:** `a_rotation_after_an_interrupted_activation_keeps_the_listed_host_key`.
