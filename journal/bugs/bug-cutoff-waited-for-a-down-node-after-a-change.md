# A cutoff waited for a down node after a change of the configuration

**Found by:** an independent test of the core, with two of seven nodes down.

**How it showed:** About one in four changes made a `cutoff` or `statement` wait for its whole timeout. It then succeeded.

**Cause:** The signatures must be of one epoch. A node that had signed in the old one was not asked again unless the voters changed, so the request waited for the nodes that were down.

**Fix:** Both requests start again in any later epoch.

**Test:** `a_cutoff_asks_a_node_again_after_a_change_of_the_configuration`, which fails without the fix.
