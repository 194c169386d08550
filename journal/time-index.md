# Indexing block times that come from anchors

## Problem

The index of 0.7.0 had runs of nondecreasing header times, and each query derived block times from them: a running maximum, the header that ended the previous
epoch, and five functions for lost blocks. A block time now depends on the anchors on both sides (T3). Blocks from before the upgrade must keep their times.

## Options

| Option | Result |
|---|---|
| Keep the runs, and find the anchors around each probed header | Rejected. A probe reads up to 16 headers on each side instead of one |
| Keep the runs, and correct times only near a decrease | Rejected. One forged header dated 2099 makes every later query read its neighbors, which end up in the archive |
| Runs of final times, in which a block's time is its header's, clamped to the run's bounds | Chosen |

None of the first two was built. The clamp covers three things with one search: a normal block has its header's time, a forged one is a run with equal bounds, and
the running maximum of 0.7.0 is a lower bound. Runs also have their positions, so a query reads headers only in a run that its bound falls into.

The price is that the index takes headers only in order. The old one took new blocks before a joined node had its history, but answered no query until then either.

## The upgrade

Reading every header again would have stopped time queries on all nodes at once, for as long as a pass over the archive takes. An old run becomes a new one from
its first and its last header, and a search for the block that sealed the epoch. A test damages a header in the middle of a run, which a full pass would stop at.

## Lost blocks

A time next to a loss depends on a lost header. Using the header's own time would be right unless a lost block was forged, but it could then change a complete
range. So the lost blocks and their undated neighbors form one run, of which only the bounds are known, and a query that needs more is refused. That refuses
more than 0.7.0 did: the stored blocks back to the last anchor, and those up to the next one.

Bounds of 0 and infinity would be the only ones that hold with any clocks. They would refuse every later range for good.

## Wrong guesses

- A range seemed to need an anchor for its close record. Only the leaves before that record need one, so an idle ledger completes a range with one block.
- The clients' wait of 200 ms, which suffices for a node to catch up, is shorter than the 300 ms that an anchor can take. A node now waits at least 600 ms.
- Fetched receipts shared a certificate by their headers' times. A forged header can now commit with the time of any later entry, so a group also ends with its view.
- The audit reported each decrease of a header as one of the block time. It now uses the same function as the nodes.
