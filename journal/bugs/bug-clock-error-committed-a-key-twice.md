# Clocks that were 10 days ahead let a key commit twice

**Found by:** an independent model review of the design.

**How it showed:** Most nodes' clocks were 10 days ahead for a few seconds. A client with a correct clock repeated a payment of 6 s ago, and got a second entry.

**Cause:** The day of one header moved the key window.

**Fix:** `FindKeys` has the client's time, and the earlier of the two days counts. A node keeps the window's start by day, so none from the wrong day applies after the correction.

**What remains:** A client of 0.8.0 sends no time, and a node of 0.8.0 ignores it. If the client's clock is as wrong as the nodes', nobody can tell the error from 10 days that have passed.

**Cost:** A client whose clock is days behind searches more runs, and finds keys that others may reuse.

**Test:** `a_key_expires_only_by_both_the_ledgers_and_the_clients_time`.
