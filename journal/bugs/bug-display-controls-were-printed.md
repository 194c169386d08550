# A sender's control characters reached the recipient's terminal

**Found by:** an independent model test of the manual.

**How it showed:** `verify --show` printed U+009B, U+0085 and U+202E of another member's reference. So did `inbox`, `find`, `read` and `export`, and Python's `splitlines` splits such a line of JSON.

**Cause:** Envelopes exclude only ASCII controls, and JSON must escape only those below U+0020.

**Fix:** Printed JSON escapes all control characters, line separators and bidirectional controls, which changes no value. The same set is removed from a node's error text, its status and the errors of `verify`.

**Cost:** One scan for non-ASCII bytes per line.

**Tests:** `test_no_output_has_the_display_controls_of_a_reference`, `json_escapes_display_controls_and_keeps_its_value`.
