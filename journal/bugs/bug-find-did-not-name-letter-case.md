# `find` confirmed the absence of a UETR in upper case

**Found by:** an independent model test of the manual.

**How it showed:** The message said only that no entry has the reference, so a user took a committed payment for a missing one.

**Cause:** References compare byte for byte, which only the help said.

**Fix:** The message says so, and names letter case. Folding the case would merge distinct references, such as those in Base64.

**Test:** `test_no_output_has_the_display_controls_of_a_reference`, in its last step.
