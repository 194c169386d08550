# Starting nodes told an added member that its key was not registered

**Found by:** an independent model tester of the clients.

**How it showed:** While all nodes started slowly, `append` exited 1 and the gateway answered 403.

**Cause:** During its start, a node knows only the epochs of its file, and refused other keys in the handshake. Clients take that
for final.

**Fix:** The handshake accepts any key, and the node then closes the connection of one that it does not know. Clients retry that.

**Cost:** None.

**Test:** `an_unknown_key_is_disconnected_without_an_alert`.
