# Opening hundreds of streams on 31 nodes took up to 28 s, or failed

**Found by:** a series on separate machines.

**How it showed:** A generator needed 6 to 28 s for 800 streams. With 31 processes on one busy machine, three of three attempts failed, one of them at the limit of 20,000 descriptors.

**Cause:** Each stream needs `f + 1` connections under its own key. A query that is slow asks further nodes, and after 2 s every voter on two connections. A thousand concurrent queries made each other that slow.

**Fix:** The queries of a process take turns at 384 connections, for as long as some succeed. Two of two attempts on those processes then succeeded, in a debug build.

**Not fixed:** A stream still costs `f + 1` handshakes. `first_sequence` must include every acknowledged entry, no certificate covers a stream's end, and a connection may ask only about its own member.
A writer that confirms its head only when the caller asks for that number would avoid them, and changes the SDK's interface.

**Cost:** With 100 nodes, only 11 queries share one round of the quorum.

**Test:** `queries_wait_for_their_turn_only_while_others_succeed`, of the limit alone.
