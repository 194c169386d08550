# Long faults in the simulator

**Problem.** 200,000 seeds passed while three full disks, a hung enclave or a crash during catch-up stopped real clusters. The median
run reached height 39, and those stalls need 192 or 1,024 blocks. The liveness check also restarted every node first, so five nodes
made up for one that could not report.

**Design.** A separate family of seeds, so that the existing ones keep their faults. It hangs one component, fills disks, interrupts a
catch-up, and stops all but a random quorum while the fault lasts. Signatures make 1,024 blocks expensive, so 100 of 101 seeds scale the
windows down to 32 to 64 blocks.

| Version, on the code before the fixes | Failing seeds at 7 nodes |
|---|---|
| Faults of at most 15 s | 2 of 100, and none by a long chain: that takes 16 failed views of up to 4 s, however small the windows are |
| Outages of up to 100 s | 46 of 400. 38 never commit again, one of them with the default windows. In 8 a node cannot report, after a hung enclave, an interrupted catch-up or a blocked log |

With the fixes, those 400 seeds pass, and so do 600 at 4 nodes. Of 2,800 further seeds with joins, one did not become idle in time: after
a stall of 97 s it committed about 900 empty blocks. A faulty node's pooled rejoin records are the likely cause, which is not confirmed.

**Not modeled.** A full disk blocks writes, but not a node's start. Only one release runs, and a change retires at most one node.
