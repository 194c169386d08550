# Ingress roles rotated forever under a skewed load

**Found by:** a review of the design.

**How it showed:** With two busy members on 31 nodes, the leader replaced the idle ingress nodes every 750 ms, and ranked the fastest nodes last.

**Cause:** A node that originated under an eighth of an equal share counted as avoided. Its successor was as idle.

**Fix:** A node counts as avoided only if at least four of the members that it is suggested to use nodes without the role, and eight times as many as it serves.

**Cost:** The leader keeps a set of members per origin and period. A faulty ingress node keeps its role once its writers have settled on other ingress nodes, which then carry its share.

**Test:** `an_ingress_node_that_is_idle_under_a_skewed_load_keeps_its_role`.
