# Bounding a block time by the commit

## Problem

A block's time is the highest header time since the last anchor, capped by the next anchor. The rules bounded it by the moment at which it became final, and a leader chooses that moment.
A member cares about the moment of its receipt: [one leader](bugs/bug-leader-postdates-acknowledged-entry.md) put 34 s between the two, and an outage could put any time between them.
T3 cannot change in existing format versions, because signed cutoffs would change. So only signatures can be withheld.

## Options

| Option | Outcome |
|---|---|
| Followers demand an anchor after every entry | Not built. The receipt precedes the anchor, so a leader that goes silent, or an outage, still dates the entry. It would also add a timer to every append |
| Send no vote for a leaf above a header that is ahead | Not built. The unsent vote and the lock still make both blocks the next base, whose commit acknowledges the entry |
| Sign nothing for a leaf above such a header | Not built. It is sound with an echo round, but honest leaders would need a phase without leaves, which those of 0.8.0 lack |
| Nodes delay the receipt until the anchor | Not built. It costs up to 300 ms per append, and any one node can hand out the certificate |
| **Sign nothing for any header that is over 2 s ahead** | Chosen. It deletes the exception for empty blocks and the gap from 2 to 10 s. With an echo round such a header gets no lock, so it never commits. In 12 simulated attacks, with one or two faulty nodes and with an outage of 30 s, no entry was dated after its receipt by more than the clocks' skew |
| **A deadline for each view's first anchor** | Chosen as well, for epochs without an echo round. A header that is ahead can then enter only through a base, so later anchors need no deadline |

## What remains

Without an echo round, `k` faulty reports select the base: 1 of 4 nodes, or 2 of 7 in format version 1. The base then commits one round before any header can name an anchor.
If commits stop in that interval of at most 300 ms, the entry gets the time at which they resume. `known_issue_without_an_echo_round_an_outage_after_a_misdated_base_postdates_no_entry` shows it.

| Attempt, on paper | Why it fails |
|---|---|
| Discard a base that is ahead | The block may have committed under wrong clocks, and no clock may decide a fork |
| Refuse to start a view on it | Releases up to 0.7.0 did ([time.md](time.md)). One honest leader with a wrong clock and one node that is down then stop four nodes for good |
| The leader waits for reports without it | It needs a fallback for that stop, and a slow link reaches the fallback. A second faulty leader does not wait |
| Give the first anchor the time of the header that committed the base | It would close the gap. But after an outage that header is stale, so nodes of 0.8.0 refuse it, and its certificate would give receipts a `recorded_at` that no clock has confirmed |

### Why no choice after the outage closes it with four nodes

T3 caps the base only by an anchor, and with four nodes an anchor's justification is a commit certificate. So the entry gets an early block time exactly if a receipt with that time exists in the blocks.
After the outage, the nodes can only choose between a fresh anchor and a stale one. Let A's header be ahead, let C lead the next view with the header H, and let B be slow throughout. D has seen neither block.

| Run | A says | C says | Needed |
|---|---|---|---|
| A is faulty. It has collected the votes of B, C and itself for H, and given that receipt to the client | That H has no vote of A | That H was timely | A stale anchor, or the entry is postdated |
| C is faulty. A's header was timely, and C has backdated H | The same | The same | A fresh anchor, or a receipt is dated before its entry existed |
| B has crashed, H was timely, and A has missed it | The same | The same | Either, but some commit without B |

D sees the same in all three, and the faulty node of each of the first two can act as in the third. Whichever anchor the third run commits is therefore wrong in one of them.
The argument needs an outage that lasts until A's header is no longer ahead. It was not extended to seven nodes in version 1.
A reviewer found that it covers only the messages of 0.8.0: an echo round before the votes tells the first two runs apart. Its third run also needs two wrong clocks. So the case stays a known issue.

## Format version 3: an echo round at every size

| Option | Outcome |
|---|---|
| Cap a block's time by the header of its commit | Not built. A chain does not record which certificate first committed a block, so two nodes could disagree. The next header of a later view is recorded, but its leader could then backdate the block. It also changes T3 in every verifier |
| **An echo round at every size** | Chosen. It removes a case, and changes no time, threshold or format. Verifiers count the same `quorum` votes as before |

**Why it is safe.** Where `fast_quorum` is `quorum`, the round changes neither the threshold of S4 nor `k` of V4. It adds two conditions: a vote needs a lock, and a report needs the lock of its vote.
The argument of S8 uses only that two quorums share an intact enclave, which holds at every size. Every report of an honest node has its lock (E9), so a view still gets `quorum` valid reports.
A lock has `quorum` echoes, one of them from an honest host, which signs none for a header that is ahead (B4). So no report, and hence no base, has such a header.

**Checks.** The model finds no fork with 4 nodes and 3 blocks in the full scope, with 4 blocks in the reduced one, with 7 nodes and `f = 1`, and in 20,000 random executions of 12 blocks. A second broken enclave forks it.
`in_format_version_3_one_of_four_nodes_postdates_no_entry` runs the attack that still succeeds in version 2, with and without an outage.

**Cost.** Four nodes send 9 echoes per block, which overlap the log's write. A restarted node that the quorum needs costs one leader change. Neither was timed.
