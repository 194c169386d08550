# A numbered repeat was rejected once its recipient was revoked

**Found by:** independent tests of the clients and of the manual.

**How it showed:** Every interface rejected committed entries. A keyed bulk repeat succeeded, but took 112 s for 10,000 entries.

**Cause:** `encode_entry` checked the recipients. It knew no sequence number, and asked a quorum for each key.

**Fix:** The writer checks them after the lookup for a repeat, and an input shares its requests. See [the decision](../append-verdicts.md).

**Cost:** Rust's `encode_entry` no longer reports an unknown recipient. The append does.

**Tests:** `a_revoked_recipient_gets_no_new_entry_and_repeats_keep_their_receipts`, and `a_bulk_repeat_to_a_revoked_member_takes_no_request_per_entry`.
