# A pinned member's read timed out with many streams, or in an archive outage

**Found by:** an independent model tester of the clients' fixes.

**How it showed:** `read --node 0` exited 3 for a member with 1,000 streams at a round trip of 40 ms. It also did for recent entries while the
archives were unreachable, if the stream's previous entry was archived.

**Cause:** A regression of [the check for hidden entries](bug-pinned-node-hides-own-entry.md). All its requests shared the timeout of one read,
and it fetches the entry before the page.

**Fix:** Each request has its own timeout. After 1 s the client also asks `max_faulty` other nodes for the page, as an unpinned client does, and
takes whichever check ends first. An entry of the member that only those nodes show fails the read.

**Rejected:** Skipping the check when the node reports an archive outage. A faulty node would then report one.

**Cost:** Such a page takes 1 s longer than in 0.4.0, and contacts other nodes. A client that reaches only its pinned node still waits for all
proofs, and needs the archive for them. A hidden entry now fails the read at once, without retries.

**Test:** `other_nodes_confirm_a_page_whose_proof_needs_an_unreachable_archive`, `the_timeout_applies_to_each_request_of_the_check_for_hidden_entries`.

The same cause failed a read from a node that had joined and still lacked its history.
