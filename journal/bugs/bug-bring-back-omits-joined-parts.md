# "Bring everything back" left a joined node dependent on its archive

**Found by** an independent model tester of backup and audit.

**Symptom.** After the documented steps and the deletion of the archive, the entries of the joined part were unreadable on that
node.

**Cause.** The steps knew one prefix and its manifests. Each join adds both, and its objects lack the `joined-` of their local
names.

**Fix.** The manual has a script that takes each part's prefix from its manifest. It copies through a temporary file and deletes
the manifests last, so it can be repeated.

**Cost.** None.

**Test.** `the_manual_brings_back_every_part_of_a_joined_log` runs the manual's script.
