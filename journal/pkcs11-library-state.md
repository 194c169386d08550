# The state of a PKCS #11 library

**Problem.** The signer kept its state per loaded key, but PKCS #11 keeps the initialization and the login per process, and the count of wrong PINs per token. Tests showed one defect for each:
no signature after an outage, crashes at exit (33 of 40 runs), five failed logins for five clients, and an accepted wrong PIN.

**Decision.** `module.rs` has one record per library and process, found by the address of its function list, and `login.rs` one per token. Only the chosen options were built, and nothing was timed. Only SoftHSM ran, behind a module that injects faults.

| Question | Options | Choice |
|---|---|---|
| How to find a token again | A new session, as before, fails on SoftHSM for good. Failing `/healthz` helps only a gateway. `C_Finalize` and `C_Initialize` end every session of the process | The last, at most once a second per failing key, and never if other code initialized the library first |
| Calls during `C_Finalize` | They are undefined | A read-write lock. Sessions have a generation, and an old one is never closed, because its number may be reused |
| Calls that never return | Releasing their permits at the timeout starts 16 threads every 3 s. A fixed probe interval grows linearly too | Probes at an eighth of the hang's duration: under 80 threads in a day, and recovery an eighth of the outage late |
| Another PIN while logged in | Accepting it hides a wrong PIN until the next login. Refusing it breaks a rotation of the PIN | Log out and let the token decide. Other keys repeat their signature on a new session |
| The exit | Joining the threads hangs with the HSM. `_exit` skips the application's handlers | A handler that waits 3 s. It is registered again after the first signature, so that it precedes a library's late handlers |

**Limits.** A call that never returns prevents a new initialization, and [two logins that never return](bugs/bug-hung-login-blocked-new-sessions.md) prevent new sessions on their token. Both need a restart. If other code of the process has logged in, a PIN stays unchecked.
