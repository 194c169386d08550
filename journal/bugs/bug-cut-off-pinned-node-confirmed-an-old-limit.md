# A pinned node that was cut off confirmed an old entry limit

**Found by:** an independent review of [the fix for keyed bulk inputs](bug-keyed-bulk-committed-in-part.md).

**How it showed:** The limit was lowered while the pinned node was cut off. A bulk input with one long entry got 413 or exit code 1, and its other entries committed once the node was back.

**Cause:** A pinned client took its node's newest epoch for the current one. [The same bug of a site](bug-cut-off-site-confirms-old-limit.md) had been fixed for other clients only. Numbered inputs used the same confirmation.

**Fix:** A pinned client asks a quorum, and at the same time asks its node to answer after its next commit. The first answer counts.

**Rejected:** The commit alone. A node polls for it every 20 ms and requests five blocks a second, so a gateway of an idle ledger would serve five bulk requests a second.

**Cost:** A pinned client asks every voter once per input with several entries, as other clients do. One that reaches no quorum waits for a commit.

**Test:** `a_lagging_pinned_node_confirms_no_outdated_entry_limit`, which was expected to fail. Its mock node now refuses to await a commit, as a real one does.
