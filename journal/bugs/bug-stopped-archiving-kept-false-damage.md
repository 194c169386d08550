# A node without archiving kept the damage of a short unmount

**Found by** an independent model tester of the operator's tools.

**Symptom.** After `[archive]` was removed and the directory was unmounted for 5 s, the intact node was no complete copy until its restart.

**Cause.** Only the archiver removed a file from the list of damaged objects, and only its failure paused the scrubber.

**Fix.** The thread that takes the archiver's place reads the listed files again, and unlists the intact ones. After any damage, the scrubber checks the marker before each file.

**Cost.** One request per damaged object every 10 s, and one per scrubbed file while any is damaged.

**Test.** `a_node_without_archiving_forgets_the_damage_of_an_unmounted_directory`.
