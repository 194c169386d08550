# A login that never returned blocked new sessions on its token

**Found by:** the developers, with a module that injects faults.

**How it showed:** After one hung `C_Login`, no key of that token loaded or opened a session until a restart.

**Cause:** The login held the lock of the token's state, so that no refused PIN is sent twice.

**Fix:** After 3 s, a second login may run beside it, unless the token reports a recent wrong PIN.

**Why not more:** The process cannot tell a login that never reached the token from a wrong PIN whose refusal is pending. A design that keeps trying therefore locks a token whose PIN is wrong, which only its security officer can undo. Tokens commonly lock at the third.

**Cost:** A wrong PIN takes two tries if the token needs over 3 s to refuse it.

**Tests:** `test_a_key_loads_after_a_login_that_never_returns` and `test_hung_logins_leave_the_token_a_try`.
