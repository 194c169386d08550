# `list --stream` failed on a stream of a former member

**Found by:** an independent model tester of the clients, from reading.

**How it showed:** For a member with a reused ID, `list --stream` of a stream that only the former member had used exited 1. With `--since`, or without `--stream`, it listed nothing of that stream and exited 0.

**Cause:** Nodes refuse that stream's last entry, and only the search of a range of positions [handled the refusal](bug-reused-member-id-cannot-list.md).

**Fix:** After a refusal, such a member's reader takes that search too. **Cost:** three more requests for such a list.

**Test:** `a_member_with_a_reused_id_reads_no_payload_of_the_former_member`.
