# A process with an external key crashed at exit

**Found by:** a model's review against the libraries' sources, and then a test of the Python SDK.

**How it showed:** A program that cancelled its appends and returned ended with SIGSEGV or SIGABRT in 33 of 40 runs. A handshake during a slow exit aborted too.

**Cause:** `exit` destroyed the PKCS #11 library's state under threads that were calling it. And the delegated TLS key used aws-lc's generator, which aborts after its own exit handler.

**Fix:** An exit handler refuses new calls, and waits up to 3 s for running ones. Python runs it before any handler of C. The delegated key uses the `p256` crate, which needs no generator of its own.

**Rejected:** A gate around aws-lc's generator is registered too late if the first use comes during the exit. An Ed25519 key would be taken for the member's own by nodes of 0.8.0.

**Cost:** An exit takes 3 s while the HSM hangs. A call that returns after those 3 s can still meet a destructor. The SDK has 22 more crates.

**Tests:** `test_an_exit_waits_for_a_running_signature` and `a_handshake_after_the_exit_handlers_keeps_the_exit_code`.
