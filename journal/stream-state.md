# Stream state that no snapshot copies

## Problem

With 409,200 idle streams, p99 at the peak rose from at most 37 ms to between 280 and 390 ms, and one join took every peer above 1 GiB.
Each index snapshot cloned two hash maps of all streams on the commit path, and then wrote about 30 MB. A peer kept 16 further clones for a joining node.

## Options

Only the chosen one was built, so the other rows are estimates.

| Structure | Clone | Access to an active stream | Verdict |
|---|---|---|---|
| One shared map per member | 400 pointers | Two lookups | Every member is active, so all are copied again within milliseconds |
| A persistent tree or trie | Constant | Three or four cache misses, in five copies of the state | Makes a new ledger pay for an old one. A start would insert each stream singly |
| Changed entries above a flat base | The changed entries | One lookup | A merge copies the whole base on the commit path |
| **The 7,168 newest entries above sorted, shared chunks** | Those entries | One lookup | Chosen. A new entry moves the oldest into a chunk, so no step is long. Sorted order also replaced two sorts and a `BTreeSet` |

The index now has one map in place of three. On disk, a snapshot has only the streams that differ from a base file, which it finds by skipping the chunks that
both still share. Two base files alternate. A base is written again once the snapshots have repeated half as many streams as it has, and after 1,024 snapshots,
because only a start would notice its damage.

## Results

Seven nodes on one busy 32-core machine. The two changes were measured only together.

| | Before | After |
|---|---|---|
| `index/snapshot` with 409,200 streams | All of them | 20 kB |
| The highest memory of a peer during a join at 3,000/s | 800 MiB to 1.2 GiB | 442 MiB, from 403 before the join |
| p99 at 150,000/s in a memory file system: new ledger; 409,600 streams | | 11.1 and 22.5 ms; 10.7 and 12.5 ms |

[ledger-age.md](ledger-age.md#streams-and-epochs) has the restart. The runs on the shared disk were too noisy to compare: 112 and 247 ms for the new ledger, and 131 and 84 ms with the streams.

## Not done

With more than 7,168 active streams, each write also costs two binary searches. If all streams are active, every snapshot and every attested clone still differs in all of them.
A peer hashes all heads for each snapshot that it attests, up to five times a second, off the commit path.
