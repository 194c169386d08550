# All nodes reported an outage after one node's crash loop

**Found by:** an independent model tester of the core.

**How it showed:** With two nodes down, a third was restarted 12 times. For 14 s, every `/readyz` then answered 503 while appends committed.

**Cause:** The node had resumed from its counter and voted (R3). It becomes `active` only in a later view, and its records had used up their leader changes.

**Fix:** Health counts a node that has resumed, has voted and has had its record committed, after 1 s. Its state stays `rejoining`, because `active` also says that an old disk no longer counts as a fault (R4).

**Cost:** Such a node is ready up to 16 s before it is `active`.

**Test:** `a_resumed_node_counts_as_voting_although_its_record_ends_no_view`.
