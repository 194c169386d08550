# A node's crash killed a client that had the default action for SIGPIPE

**Found by** an independent model tester, who compared the code with the documentation of its libraries.

**Symptom.** A Python program that had called `signal(SIGPIPE, SIG_DFL)` ended with signal 13 when a node was killed.

**Cause.** rustls writes several buffers at once. The standard library does that with `writev`, which has no `MSG_NOSIGNAL`.

**Fix.** Every TLS connection of the SDK, framed or gRPC, writes with `sendmsg` and that flag. Blocking the signal was no option, because
connections also run on the application's threads.

**Cost.** None.

**Test.** `a_write_to_a_closed_connection_raises_no_sigpipe`.
