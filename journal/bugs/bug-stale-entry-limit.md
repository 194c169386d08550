# Clients applied an outdated `max_entry_bytes`

**Found by:** independent model testers of the clients and the connectors.

**How it showed:** After the limit was raised, open writers and `append --first-sequence 0` kept rejecting valid entries. After it
was lowered, files and bulk requests with an oversized entry committed in part.

**Cause:** A writer refreshed its copy of the limit only while an entry waited. The command and the gateway checked their input
before they had asked any node for the epoch.

**Fix:** Writers read the cluster's limit at each call. Python, the gateway and `append_when_ready` ask a quorum before they
reject an entry as too large. The command and each bulk request fetch the epochs first, and a request with one entry does so once
a second.

Rust's `append` cannot wait. It rejects by the known limit and then fetches the epochs, as a writer also does after a node's
permanent refusal. A command keeps the limit of its start, and a change that commits during a request can still end it in part,
with truthful outcomes.

**Cost:** Two round trips per bulk request of the gateway, and per `append --first-sequence`.

**Test:** `an_idle_writer_applies_a_changed_entry_limit` and `test_a_changed_entry_limit_applies_to_the_whole_next_request`.

**See also:** [Idle writers](bug-idle-writer-misses-lowered-limit.md) and [slow links](bug-slow-gateway-commits-part-above-lowered-limit.md).
