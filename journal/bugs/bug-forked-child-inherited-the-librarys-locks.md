# A forked child inherited the locks of the PKCS #11 library

**Found by:** an independent test of the clients, on SoftHSM.

**How it showed:** A Python process forked while its client was signing. 11 of 80 children hung in their exit or in their first use of the token.

**Cause:** The SDK's threads were inside the library at the fork, so the child got its mutexes in their locked state. Only an exit waited for those threads.

**Fix:** A `pthread_atfork` handler waits for the running calls and holds new ones back, as the exit handler does. A fork from within a call of the library does not wait.

**Cost:** A fork waits for the running signatures, and for 3 s if one hangs. Its child can then still hang.

**Test:** `test_a_fork_waits_for_a_running_signature`. In the case that found it, all 80 children now succeed.
