# A resumed inbox of the gateway failed `verify`

**Found by:** an independent test of the clients.

**How it showed:** A saved response of `/inbox` ended after five of ten receipts. The caller continued as documented, and the joined file was "incomplete".

**Cause:** A list without indexes was complete only with its own end marker. An inbox's positions have gaps, so the receipts do not show that one response continues another.

**Fix:** An inbox's start marker states the request's `from`, and each middle line states its ordinal. A truncated inbox is complete if it lacks no line so far, and the next list is an inbox that starts
one position after its last receipt. The independent verifier has the same rule.

**Rejected:** Accepting any later list hides a skipped entry. Requiring adjacent positions fails for any inbox with a gap. Without ordinals, a line could be removed from the truncated part unnoticed.
Count markers in their place would make a single middle line invalid, which verifies today. So, as for any list, a part without both its first and its last line counts as single receipts.

**Cost:** About 20 bytes per line. Release 0.8.0 ignores the new white space, and still refuses a joined file. Parts from a gateway of that release cannot be joined either.

**Test:** `test_a_resumed_inbox_verifies_only_if_it_lacks_no_line`, with all four verifiers.
