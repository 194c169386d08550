# A process repeated a refused PIN, and accepted a wrong one

**Found by:** independent model tests of the clients, and a model's review against PKCS #11.

**How it showed:** Five clients of one process with a wrong PIN made five failed logins, which locks a real token. After a correct login, a client with any PIN appended.

**Cause:** Each loaded key remembered its own refusal. A token checks no PIN while the process is logged in.

**Fix:** The process keeps each token's refused PINs and its accepted one. Another PIN is checked after a logout, and the earlier login is restored if it fails. No unconfirmed PIN takes the token's final try.
A new login reads `pin-source` again, so a changed PIN costs no failed attempt. See [the design](../pkcs11-library-state.md).

**Cost:** At the final try, a new process fails even with the right PIN, until someone logs in with the vendor's tool.

**Tests:** `test_a_wrong_pin_is_sent_once_and_never_accepted`, `test_no_pin_takes_the_final_try` and `test_a_new_login_uses_the_current_pin_source`.
