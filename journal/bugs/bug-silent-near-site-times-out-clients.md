# Appends timed out while a large near site was silent

**Found by** an independent model tester of the core.

**Symptom.** The 10 nearest of 31 nodes were paused. The ledger kept committing, but each open writer's next append timed out after 10 s, and reads took up to 6 s.

**Cause.** Clients tried every near node before any far one, with growing timeouts. That suits independent failures, but a site's nodes fail together.

**Fix.** Once a writer or request has tried three near nodes, its attempts alternate between far and near ones.

**Failed attempt.** The first version waited until the preferred node had been tried. A known fault of that node prevents this, so the next read still took 3.4 s.

**Cost.** If three near nodes have failed and others work, a client can move to a far node. Where no node is far, nothing changes.

**Test.** `request_reaches_a_far_node_while_a_near_site_is_silent`. Writers use the same order.
