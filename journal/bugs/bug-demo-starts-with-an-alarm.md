# The demo started with "Appends have stopped"

**Found by:** an independent test of the manual.

**How it showed:** At a load average above 100, the demo's first `status` named a runbook in 23 of 45 runs, and said "Appends have stopped" in 12.

**Cause:** The demo waited until the nodes were active. They could still be connecting to each other.

**Fix:** The demo repeats `status` until no action is needed, and prints that same output. After 20 s it prints the last one and continues.

**Rejected:** A wait for ready nodes before one `status`. Readiness can change between the two, and a lasting cause such as an almost full disk would end the demo.

**A wrong guess:** A change of leader before `fault` seemed to leave the demo without evidence, so I added further appends. The unchanged demo passed 12 of 12 runs with a forced change, four of them with
the broken node paused during the append: as a follower it signs conflicting votes. I removed the appends and kept the test.

**Cost:** 20 s on a machine with a lasting cause.

**Tests:** `python/tests/operations/test_demo.py` holds the demo at a line of its output, and pauses a node.
