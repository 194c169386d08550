# How a wipe recognizes dropped blocks

**Problem.** A log may have acknowledged entries that a recovery has dropped ([the bug](bugs/bug-wipe-erased-dropped-entries.md)). `wipe` must find them in a directory
that no node may be able to open. The options were compared on paper, and only the last was built, so there are no measurements.

| Option | Why not |
|---|---|
| Replay the log, and call the start's `check_commit_is_kept` | A node acknowledges before it logs the certificate, so the last acknowledged block is not committed in its log. A replay also changes the directory, needs the archive, and stops at damage |
| A marker that a refused start writes | The operator may never start the node |
| A consistency proof from the log's last checkpoint | A host key may not ask for one, a signed loss may lack its hashes, and every log may end with a discarded block |
| Move the tail to `damaged/`, and erase the rest | The audit needs the whole log in order to verify the tail |
| Read the block headers of the local segments | Chosen |

**Rule.** For an epoch that a recovery has ended, the signed header names the last kept block, and the position `p` up to which entries are certified.

- With an unproved tail, each block whose checkpoint exceeds `p` must have the checkpoint of the last kept block or of one of its ancestors. The ancestors come from the
  log itself and from the plan's carried blocks, and are authenticated by their digests.
- With a proved tail, a block that the plan lacks was not acknowledged, unless an assumption has failed. So only checkpoints with the votes of a quorum are compared.
- A node may have joined within a dropped epoch, and have no block of the recovered one. Epoch numbers repeat, but leaders' keys do not: the first block of each later epoch
  in each segment must have the signature of that epoch's leader in the ledger.

**Argument.** An entry that the ledger lacks is at or after `p` in the recovered epoch, or is in a dropped epoch. Its block fails the first or the third test, if its record is
intact. A block that passes the first has a root of the ledger, so the ledger has all its entries. Each doubt is a refusal. The rule only adds refusals to J5.

The first scan runs while the node does. Under the lock, only segments whose inode, length or time has changed are read again.

**Other paths that remove log bytes.** A start moves unusable records to `damaged/`, and truncates only a torn last write. A repair never overwrites an intact record. An eviction
follows a verified upload. A start removes a joined part only if the history has overtaken it. That compares heights, and was not tried with a dropped branch.
