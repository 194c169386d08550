# A repeated block misordered the index

**Found by** an independent test of the repairs.

**How it showed.** A segment of another backup repeated some blocks, one byte of a repeated block was altered, and `index/` was deleted. The node became ready, and its reads of one block failed for good.
It fetched that block twice a second, and found it intact each time. Between those reads it passed `status --verify`, so a wipe counted it as a copy. That took 3 of 36 such mixes with 16 writers, and none of 174 after the fix.

**Cause.** A commit indexed the last copy of each block. If the log repeated a parent and not its child, the child's row got the lower offset. A read of consecutive entries assumes ascending offsets, and took the wrong bytes.
The leaf hashes refused them, so no wrong entry was served. The verification compared only the rows that its search found.

**The same mistake elsewhere**, from reading:

- Catch-up and a recovery plan log a block again if its replayed copy is still pending, and its replayed child then counts as logged.
- A start drops the blocks whose parent is damaged. If the node then logged that parent and crashed, the next start took the earlier records for its children.

**Fix.**

- The catalog, which a replay and a running node share, keeps the earlier copy of a block that lies between its parent and a child.
- A start drops the uncommitted blocks that precede their parents, so the node logs them again. `recovery export` still reports them.
- A replay fails at a commit whose block precedes its parent, and moves the rest of the log to `damaged/`. Only a log of an earlier release should have one.
- A verification fails unless the rows ascend, and names the remedy. That covers an index of an earlier release.

| Rejected | Why |
|---|---|
| Forget a block's children when it is repeated | A crash between two repeats would drop a child for which the node has voted, and which a plan may need |
| Keep the last copy, and only fail the replay | Every survivor of a recovery may have the same repeats, so all would set their logs aside at a rebuild |
| Always keep the first copy | An orphan's first copy precedes its parent |

**Cost.** A verification reads `blocks.table` twice. If an earlier release has indexed the last of two intact copies, the rebuild of a damaged page can name the first.
Both have the same content, but damage to the one that `blocks.table` does not name is then padded and not repaired, until `index/` is deleted. No test covers that.

**Tests.** `repeated_blocks` in the storage tests.
