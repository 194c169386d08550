# A node moved files into an outdated copy of its archive

**Found by** an independent model tester of backup and audit.

**Symptom.** With a copy that had 13 of 51 segments mounted at the same path, the node deleted 30 to 47 local files. Mounting the
right archive hid them.

**Cause.** The segments were checked only at a new URL or without the marker, and a copy has the marker.

**Fix.** Every round also requires one of the two newest recorded segments, or its tags. Running the check for a new URL in every
round would stop the restoration of a few lost old objects. A marker with a counter would have to be replaced, which the node does
with no intact object.

**Cost.** One small read per round. A copy that lacks only the newest segment looks like one lost object, which the node restores.
An archive that has lost all four objects of those two segments counted as foreign, which needed a [later fix](bug-two-lost-segments-stopped-archiving.md).

**Test.** `a_node_moves_nothing_to_an_outdated_copy_at_its_own_url`.
