# One layout, and derived data after a restore

## Problem

A joined node kept the blocks after its snapshot in `joined/log/`. Four pages described a backup. One copy had 20,400 of 40,921
entries and passed its audit, and another had a gap and could not be audited.

A restored node also keeps its log ID and gets the later blocks at other offsets. A snapshot was archived before its segments, so it
could describe the lost log, and repair then overwrote intact records without end.

## Layout

| Option | Result |
|---|---|
| Keep `joined/`, and correct the manual | Every script that predates a node's join still loses entries on that day |
| `log/joined/` | Two renames migrate it, and a copy of `log/*.segment` still omits it |
| Merge both parts once the history is complete | It rewrites terabytes, and two layouts remain for the six days before |
| `log/joined-N.segment` | Chosen. Names sort in ledger order, so each earlier procedure gives a prefix of the ledger. The migration is one rename per local segment |

A backup of segments alone lacks `join.snapshot`, so a node derives it from the history. The copy runs from the newest segment to the
oldest: in the other order, a segment that is copied while open can precede one with records, which is damage.

No audit can show that a copy is current. It can show that a copy is not: a seal, or the end of a complete history, with nothing after it.

## Derived data

| Option | Result |
|---|---|
| A new log ID after a restore | Every record's checksum covers the ID, and nothing reliably tells a restore from a restart |
| Only compare a snapshot's last block with the log | Two logs can agree there and differ earlier, since offsets restart in each segment. Kept as a second check, for an `index/` that an operator left in place |
| Archive a snapshot after its last segment | Chosen, as for table files. Earlier archived snapshots cannot be told from stale ones and are ignored, which only lengthens a rebuild |

Independently, a repair looks for an intact record under the bytes that it would write. Scanning from the start of the segment would read
256 MiB per block, so it searches backward to the nearest valid header.

Version 0.1.0 takes the history for the whole log, extends it and votes. The next upgrade then found a counter ahead of the joined
part, and advised deleting the counter. The newer part now wins.
