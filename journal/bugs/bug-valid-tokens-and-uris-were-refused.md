# The signer disagreed with PKCS #11 and RFC 7512

**Found by:** a model's review against the specifications and cryptoki's source.

| Symptom | Cause | Fix |
|---|---|---|
| One unreadable token hid all others | cryptoki's list of initialized tokens fails as a whole | Each slot is read by itself |
| A token with a blank clock was unreadable | cryptoki parses `utcTime` | The signer calls `C_GetTokenInfo` itself, and ignores the clock |
| An absent token was exit code 2, so a unit stayed down | No match counted as a wrong URI | It is exit code 3. So is a mistyped label, which looks the same |
| A key with `CKA_ALWAYS_AUTHENTICATE` was registered and never signed | Nothing checked it | Loading refuses it, and `keygen` verifies one signature |
| `file://localhost/`, `library-*` and `slot-*` failed | The parser lacked them | They are parsed and matched |
| Python printed no warning about a readable secret | Its log filter omitted the signer | The filter includes it |

**Tests:** `test_odd_tokens_and_all_selectors_load`, `test_an_absent_token_is_unavailable_until_it_returns`, `test_keygen_refuses_a_key_that_cannot_sign` and `test_a_readable_pin_file_is_reported`.
