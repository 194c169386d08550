# Keyed appends never learned that the nodes had moved

**Found by:** an independent test of the clients.

**How it showed:** After five of seven nodes had moved, every keyed append of an idle gateway timed out.

**Cause:** Only the requests for equal answers searched for epochs, and the first lookup is of another kind.

**Fix:** Every request to `f + 1` voters searches after 1 s.

**Cost:** None.

**Test:** `a_keyed_writer_finds_voters_that_have_moved`.
