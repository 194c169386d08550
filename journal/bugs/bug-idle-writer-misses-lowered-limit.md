# An idle writer sent an entry above a lowered limit

**Found by:** an independent model tester of the clients.

**How it showed:** The operators lowered `max_entry_bytes` while a writer was idle. Its next larger entry timed out as unknown, instead of being rejected.

**Cause:** A writer learned of an epoch only from a receipt or a refusal. After the send, no client can call the entry rejected: a faulty node can keep the signed submission until the limit is raised again.

**Fix:** A node ends its `Append` calls when the limit decreases, and the first response of a call names the node's epoch. A writer fetches a newer epoch before it uses the call, and
checks each entry again before it signs it. With fixed sequence numbers it first looks the entry up, because a repeat may exceed the limit.

**Rejected:** Asking before each append adds a round trip on idle streams. A notice on the open call misses a writer that has lost its call, and is a response that other clients do not expect.

**What no design avoids:** An entry that is sent while the change is on its way to the writer's node or to the writer has an unknown outcome.

**Cost:** Every writer connects again after the limit is lowered. `AppendResponse` has a new field.

**Tests:** `test_an_idle_writer_rejects_an_entry_above_a_lowered_limit` and `test_a_disconnected_writer_applies_a_lowered_limit_to_new_entries`.
