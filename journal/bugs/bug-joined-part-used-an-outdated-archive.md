# A joined part moved files into an outdated copy of the archive

**Found by** an independent model tester of archives, who tried to break earlier fixes.

**Symptom.** A node joined from a snapshot while an outdated copy was mounted. It deleted 34 local files, which the right archive then lacked.

**Cause.** A new part checked only the markers of the other parts, and a copy has those.

**Fix.** It also checks their newest segments, as [their own archivers do](bug-outdated-archive-at-same-url.md).

**Cost.** One small read per earlier part, once.

**Test.** `a_joined_part_moves_nothing_to_an_outdated_copy_of_the_archive`.
