# One faulty leader moved an acknowledged entry past a cutoff

**Found by:** an independent test of the consensus core, with a program that speaks the peer protocol in place of one node.

**How it showed:** The leader proposed an empty block that was dated a day ahead, then an entry with the true time, and then no anchor. The member got its receipt at once.
The cutoff of a moment 30 s later excluded the entry, whose block time was 34 s after `recorded_at`.

**Cause:** B4 withheld signatures only for a misdated block with a leaf. T3 gives a block the highest header time since the last anchor, capped by the next one, so an empty block misdates the leaves after it.
A block with a leaf that was 2 to 10 s ahead was echoed too, and became the next base.

**Fix:** A node signs no echo or vote for any header that is over 2 s ahead, nor for its descendants in that view, until a quorum has certified it. Followers also replace a leader that delays its view's first anchor.
[acknowledged-times.md](../acknowledged-times.md) has the argument, the alternatives, and what remains without an echo round.

**Cost:** If the clocks step back by over 2 s while a block is in flight, the view ends even if that block is empty.

**Test:** The simulator's `acknowledged_times` module. Its checker now also fails any run in which an epoch with an echo round commits a header that is ahead.

**Later:** Format version 3 has an echo round at every size, which ends the remainder there. Its test is `in_format_version_3_one_of_four_nodes_postdates_no_entry`.
