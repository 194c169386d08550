# A process never signed again after an outage of its HSM

**Found by:** an independent model test of the public interfaces, and a model's review against PKCS #11.

**How it showed:** After SoftHSM's directory was absent for 2 s, a gateway answered 503 until its restart. So did a client after another library's `C_Finalize`, or after 16 calls that never returned.

**Cause:** The library was initialized once, and finds tokens only then. A hung call kept its permit forever. A forked child used its parent's initialization.

**Fix:** A failure on a new session initializes the library again, and so does a child. While all permits hang, single probes run, and one that signs replaces the permits. See [the design](../pkcs11-library-state.md).

**Cost:** While a key fails, the sessions on the library's other tokens end once a second, and are opened again.

**Tests:** `test_an_open_writer_signs_after_an_outage`, `test_a_writer_signs_after_other_code_has_finalized_the_library`, `test_signing_resumes_although_all_sessions_hang_forever` and `test_a_forked_child_initializes_the_library`.
