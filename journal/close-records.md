# Close records and anchors

## Problem

Up to 0.7.0 one unauthenticated field, the header's time, had to be accurate, monotonic and correctable at once ([time.md](time.md)).

- A range was complete once the highest header time had passed its end. Every remedy for clocks that had been ahead lowered that time, and so could add entries to
  a complete range. Three known issues were ways around the checks that guarded the remedy. Without it, one append under clocks that were a year ahead dated every later entry a year ahead.
- V4 can force a block to commit, so a node's refusal to log a misdated one needed waivers, holders and stored clocks. One stall remained, which no such rule could avoid.

## Design

A committed close record defines completeness (T1, T2, T4), and only anchors define times (T3). Nobody then has to refuse a block.

| Question | Option | Outcome |
|---|---|---|
| What closes a time | Every anchor, or a periodic record | Not built. Clocks that are ahead for a second would close the future |
| | The operators, daily | Not built. It breaks `--until` for other times, and needs offline keys every day |
| | A record that nodes sign while a client waits | Chosen |
| Who signs | One node, with the votes of the record's block as the quorum | Not built. It needs no peer message. But a faulty node could put such a record into a ledger of 0.7.0, which checks nothing, and replays and old snapshots would then disagree |
| | Every voter in a batch of its own | Not built. The state would hold partial closes, with the same disagreement, and 100 nodes need 67 batches for a close |
| | `f + 1` voters in one batch | Chosen, with the next condition |
| When a voter signs | Once its median has passed | Replaced. A median of `2f + 1` clocks rests on `f + 1`. In a simulation, two wrong clocks of four nodes, with a third node down, closed the next year for good |
| | Only with a quorum's signatures | Not built. Nodes that hear the same clocks sign together, so that run has the same result |
| | Once a quorum's clocks have passed too | Not built. One site of three nodes whose clocks are behind would stop all closes of seven |
| | Once a majority of all voters' clocks has passed too | Chosen. A unit test checks all 1,458 combinations of correct, wrong and unheard clocks of seven nodes. Closes now wait if half of the voters are down or behind |
| A close of over 4 signatures for the `audit` of 0.7.0 | Several batches of one block | Not built. An idle leader proposes each batch at once, so it would need batch groups in the pool, the proposer and V1 |
| The close state of a snapshot after a loss | The later state if that may be the true one, and a check of the whole ID | Replaced. With a close on each side of the damage, the ID differed from the true one, and nodes refused the restored blocks for good |
| | Always the lowest time, and the history is checked without it | Chosen. Only a voter needs `closed_until`, and none starts from such a snapshot |
| Encoding | A new kind of control record, valid from format version 2 | Not built. The `audit` of 0.7.0 cannot decode it. Until the activation, ranges would need the old rule, and without the old logging rule two faulty nodes could move its running maximum to 2099 |
| | Rejoin records with a tagged nonce | Chosen, although it overloads a field. It is one rule for all epochs. 0.7.0 accepts 4 records in a batch, so its `audit` keeps working up to `max_faulty = 3` |
| Which header T2 binds first | The child of the close's block | Rejected. Entries after the record in its own block then precede the close, as the model shows |
| When a range is complete | Once the close's block has an anchor | Not built. It is enough that the leaves before the record have one, which on an idle ledger they already do. The state keeps the ledger's size at the record for that |
| Where the latest anchor's time lives | In the state | Not built. A header names its anchor without the time, and a snapshot after a loss has no earlier headers. Only votes need it, so it stays in memory, and a start uses the last certificate |
| A parent in the same view that is far ahead | It binds | Not built. Every correction of the clocks would cost a leader change |
| | It binds nothing, and the earlier headers of the view still do | Chosen. Comparing with the parent alone would let a leader hide one anchor from the next behind a header dated 2099 |

### The first close of an upgraded ledger

If all clocks are an hour behind during the upgrade, later entries enter ranges that 0.7.0 called complete. A ledger that 0.7.0 dated an hour ahead, under clocks that are
correct again, looks the same to the nodes. `an_upgrade_follows_clocks_that_are_an_hour_behind_the_ledger` simulates both, and every rule must give them one answer.

| Option | Outcome |
|---|---|
| Close at the tip's time, whatever the clocks say | Not built. Completeness rested on the highest header time, and headers followed the clocks back, so one block under the slow clocks defeats it. It also closes a misdated tip for good |
| Close at the highest header time, or make that a lower limit of T3 | Not built. It keeps every range. But a ledger that was once dated a year ahead then has a year of complete, empty exports under correct clocks. 0.7.0 had that too, but could lower the time, and nothing lowers a close |
| Keep the earlier definition until the clocks pass that time | Not built. No range completes meanwhile, faulty nodes can raise that time, and an activation ends the wait with the same fault |
| The tip's time, or the nodes' own if the tip is over 10 s ahead | Chosen. It is wrong only while most clocks are wrong during the upgrade, which operators can check |

## Costs

Simulated on a LAN, one seed each:

| Nodes | Request to committed close | Append to final time | Log of an idle ledger |
|---|---|---|---|
| 7 | 2.5 ms | 4.5 ms | 3 blocks and 3.9 KB a minute, which is 5.7 MB a day |
| 7, of which 2 are down | 3.9 ms | 308 ms | 3.3 KB a minute |
| 31 | 2.8 ms | 4.6 ms | 9.8 KB a minute |

An append gains two walks over the headers since the last anchor, one in the leader and one in each voter. There are normally at most 32. That was not measured.

Two faulty nodes of seven used to be able to date an entry back by any idle period. After 295 s without an entry they now reach between 50 and 61 s.

## Checks

The model (`crates/model/src/time_ranges.rs`) lets an adversary commit any valid chain of five blocks, and dates it with the production calculator. It has 3.0 million states with
any clocks, and 2.0 million with correct ones. Each of its eight mutations breaks a property. It takes one committed chain and B3's effect on anchors as given.

`close_signatures.rs` checks T1 with 4 to 8 voters, and its six mutations fail. It also shows that the host keys of `f + 1` voters close any time. `history_close_state.rs` checks J4, and its five mutations fail.
It assumes that no node votes from a snapshot after a loss. Storage had two ways to do so once both copies of the join snapshot were gone, and now refuses that start.

Five mutations of the production code each fail a scripted simulation: no lower bound at `closed_until`, a change that resets it, votes for any time, no idle block, and no timeout for a withheld anchor.

## Wrong guesses

- "A waiting reader's requests always bring an anchor." A faulty leader need not advance `prepared` for 64 blocks, and may delay each requested block by 4 s. That is minutes, where 0.7.0 needed one block. Followers now time out on it (B6).
- The first test of that rule dropped the leader's empty blocks, and passed without the rule: the requested block descended from a dropped one, so the timeout for an omitted batch fired. The mutation showed it.
- B5 seemed to anchor every leaf already. After a leader change with commits in two rounds, the header that names the anchor stayed uncommitted. After an epoch's last leaf, no header named one at all.
- The checker's first failures were decreases of 3 to 120 ms and a time 30 days ahead. All were blocks of the empty ledger, which count as blocks from before the first close and date no leaf.
  They did show that an epoch's first leader no longer followed the previous certificate, so an audit would have listed a decrease at many changes.
