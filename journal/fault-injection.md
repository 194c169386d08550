# Fault injection

**Problem.** A faulty node must attack as hard as a real one, stay apart from honest code, keep valid
storage, and run in both the node and the simulator.

## Where the faults live

| Option | Why not, or why |
|---|---|
| Switches inside `Replica` | Puts lies into the code that readers audit. Not built |
| A second process with the same key | Needs its own disk and connections, and cannot start from the live state. Not built |
| Filters around an unchanged `Replica` | Chosen. With `none`, a node pays a few branches per input and output |

Equivocation needs a second valid chain, with checkpoints and justifications. Building those by hand
would repeat the leader's logic. `Replica` is `Clone`, so the second branch is a twin whose log is
discarded and whose enclave requests go to the test switch.

## What reading the protocol ruled out

These were rejected on paper, without a run.

- **A colluder that broadcasts both votes.** A node counts a peer's first vote at each height, so one
  half would always count the wrong one. The colluder instead answers each peer's vote with the same block.
- **An empty block as the second branch on an idle ledger.** Its half times out on the waiting batch, and
  no position holds two entries. The twin instead delays a batch until one of another stream arrives.
- **Ending the view on evidence under `enclave-only`.** The first vote exposes the leader, so the fork
  would depend on six fsyncs finishing before five timeouts. That ledger stands for trust in enclaves
  alone, so it now records evidence and keeps its leader.
- **Counting entries that wait in clients as "in flight".** The leader change test combines `slow-leader`
  with `equivocate`, so that both branches hold the entries, and asserts the count of validated ones.

## Default timers

The process tests once raised the view timer to between 400 ms and 4 s. At the default, the fork tests open their calls before
the fault, so that both submissions arrive within the leader's wait. The burst test failed at first: a light load started
the leader's delay of 60 ms before the burst arrived. On an idle ledger, 8,000 entries of 200 bytes still missed it in 1 of 4
runs on two busy cores. Short entries from four members passed 10 of 10.

## Shaped links

Loopback has no delay and no rate limit, and hid four livelocks of catch-up. `tc` needs root, and a delay inside the node would
put test code on the production path. A test ledger with `--shape-links` therefore dials its peers through TCP proxies in `nuvale dev`,
which delay, limit and cut each link. The nodes are unchanged, and see real full socket buffers. The proxies cost CPU time, so such a
cluster shows liveness and link utilization, and not latency at the peak.
