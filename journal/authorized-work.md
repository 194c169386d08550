# Work that a peer's message causes

## Problem

Each connection gets an equal share of the time that the consensus thread spends on inputs. That protects nothing from work that a message leaves for the replica's step, nor from one input that takes long.
[One proposal](bugs/bug-unjustified-proposals-stop-commits.md) of under 1 kB cost 0.3 s in that way. A long step also counts as a pause of the node, so V1 would not even have replaced a leader that did it.

## Each message

The table is from reading. Only the first row was measured.

| Message | Work beyond its length | Now |
|---|---|---|
| Proposal of a later view | An execution, a pending block, and fetches | Dropped unless its justification is valid, which the sender's connection pays for |
| Heartbeat of a later view | A fetch, whose reply was admitted like a proposal | Ignored, apart from its certificate. The rule that fetched such blocks is deleted |
| Proposal of the current view with useless batches or a wrong checkpoint | An execution for each repetition, without evidence | One execution per view. The view then commits nothing at that node, and V1 ends it |
| Proposals with unknown parents | Up to 65,536 lookups per step, also after their view had ended | They leave with the next view's first commit |
| A chain of proposals without batches | An echo for each, which all nodes store against the signer's quota | At most 64 above the validated blocks |
| Report or new view that names an invalid block | An execution for each fetch | One per block |
| Fetched block with a false justification | An execution | The justification is verified first, and its failure blames no leader |
| Offer | Up to 256 executions of retired batches, without hashing | A budget per peer |
| Votes, echoes, locks, certificates, timeouts, reports, view starts, close signatures, recovery proofs | Signature checks in proportion to the length | Unchanged: the connection pays |
| Pages of committed blocks | An execution | Unchanged: only under a verified certificate |
| Fetches, polls, probes, statements | Bounded replies, or work on other threads | Unchanged |

## Options

| Option | Outcome |
|---|---|
| Only verify the justification first | Not enough. A leader has a valid one, and blocks without one still stay pending |
| Find useless batches before hashing | Not built. A wrong checkpoint shows only after the hashing, and costs as much |
| Charge the step's time to the block's sender | Not built. Shares order the inputs, and one execution still blocks the thread for 0.3 s |
| Suspend a connection after a long input | Not built. The time is that of the wall clock, so a preempted thread would suspend honest peers |
| Remember only the failed block | Not enough. The leader changes one byte. It leaves evidence, but a named leader stays while evidence names most nodes |
| **Remember the view** | Chosen. Blocks that a report, a base or a certificate names are exempt, because the leader may have sent other nodes a valid block |
