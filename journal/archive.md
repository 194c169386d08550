# The archive

## Problem

A node stores 580 to 885 bytes per entry, so ten years are 560 to 860 TB. Every node kept all of it on one disk, and exited when that
filled. The index alone reaches 46 to 78 TB, so moving only segments would not do.

## Choices

| Question | Options | Choice |
|---|---|---|
| How do tables leave the disk? | Punch holes into one file per table: no format change, but the leaf hashes pass ext4's 16 TiB per file in the sixth year. Or a series of files | Files. They double from 256 KiB to 16 MiB, so no setting is needed, and a test fills one with 8,128 entries |
| What authenticates a range read? | The files' CRCs, which a writer can recompute. The leaf hashes, which are themselves archived, and do not cover the member ID in an index row that decides who may read. A hash per chunk kept locally, which is 400 GB after ten years. A hash tree, which adds a round trip. An HMAC per chunk | The HMAC. The local state is a secret and a few ranges |
| Where are the tags? | Inside the object: one request, and an atomic replacement. Or in a second object: two parallel requests | A second object, so that any S3 tool can copy a log back, and an auditor needs no secret. A file stays local until both verify, so atomicity is not needed |
| When is a file read back? | After the upload, or before the deletion, days later | Before the deletion, which is when it matters |
| How is an object restored? | A transfer of objects between nodes cannot work, because offsets differ | The file becomes local with holes, and the existing repair by block runs. A deleted segment of 256 MiB and a table file took 8 s together |
| How is a table file rebuilt? | The existing replay from genesis would read hundreds of TB | From a snapshot that is archived every 16 segments. Files of the tree's upper levels span much more log, and hashing the level below would be faster: not built |
| What does a full disk do? | A new consensus state, or a write that waits | It waits. Consensus already handles a slow disk: no vote without a durable block, and catch-up afterward |

A table file is uploaded only once every segment that its rows name is archived. Otherwise a node that loses the end of its log
fetches those blocks again at other offsets, and the archived rows point elsewhere.

A restored node fetches its newest blocks again, at other offsets. It first uploaded them over the objects that newer backups needed,
and left the auditor a log that changed its layout in the middle.

| Option | Verdict |
|---|---|
| A content digest in each name | The manifest would need the digests of 15 million files, and an auditor could not tell which objects form a log |
| A new prefix at every start | Needs no request, and scatters every log over hundreds of prefixes |
| A new prefix after `--restored` | The operator can omit that flag |
| Conditional writes | The library has none for multipart uploads |
| Read the tags before an upload, and start a branch if they differ | **Chosen.** One request per file. Equal tags show a crash before the manifest was written |

The shared `ledger-id` object first decided whether a URL was the node's archive. Any node of the ledger writes it, so another node's URL, or a mount point that a wiped
node had claimed, received segments that were then deleted locally.

| Option | Verdict |
|---|---|
| Require any object below the node's prefix | An upload during an unmount creates one in the mount point |
| Require the newest archived segment | Refuses an outdated copy too, but the loss of that one object would stop its own restoration |
| A marker below the prefix, checked after each transfer | **Chosen.** One request per file, and no upload creates it. A copy of the archive has it too, so a changed URL must also hold most of the oldest and of the newest segments. The same check admits archives of 0.2.0, with no change to the manifest |

A node that has archived nothing has nothing to compare, so it cannot tell an empty mount point from a new archive.

Timeouts first covered a whole request, and the library had another of 30 s. Downloads now time out per step of the body. For uploads:

| Option | Verdict |
|---|---|
| An HTTP client of our own that reports each sent buffer | Loses the library's proxy and TLS settings, and still cannot see the socket's buffer drain. Not built |
| Parts short enough for any link | S3 requires 5 MiB |
| Repeat the one part, with twice the timeout | **Kept** for buffers that hide progress. It wastes less than one final timeout, at most once an hour. The library's `BufWriter` can neither repeat a part nor abort after a failed last one, so the parts are ours |
| Observe which chunks of the payload the connection holds a reference to | **Chosen.** Each change restarts the timeout. It needs no client of our own, and a test fails if the library stops sending chunk by chunk |

A start that rebuilt `index/` began again after a kill, because only a running node wrote snapshots. The replay now writes them at segment boundaries, until it meets
damage, which the next start must find again.

Appends depended on the archive in four places: the last entry of an idle stream, the hashes at an old checkpoint, the binary search for a
receipt's block, and a voter's catch-up. Keeping each stream's last entry local would also need its proof, and nothing local can prove every old checkpoint. So the
node states the head, which `f + 1` must confirm, and the consistency proof follows in the background, as it did for concurrent requests. A snapshot cannot replace a lagging
voter's blocks, because the three nodes that are left are no quorum to attest it. Retention stops at half of the free space: a faulty voter can claim
any lag, and a full disk would turn the next outage of the archive into one of appends.

Without credentials the library queries the instance metadata service, so a forgotten variable would look like a slow archive. The node refuses to start instead.

## Measurements

`docs/performance.md` has the latencies. All runs put the nodes, the generator and one MinIO server on one machine, and small limits
made segments 6 to 16 MB long, so the costs per file count 16 to 40 times more than at the default.

- The archiver's threads take 4 to 5 s of processor time per GB, or 0.35 cores at the peak. MinIO took 6 to 12 s per GB.
- At 150,000/s, seven nodes and MinIO together saturate 32 cores. p99 rose from 29 to 47 ms, and the archiver moved 62 of the 80 MB/s.
  Uploading and reading back then ran in series. They now overlap. Four nodes at 75,000/s keep up, and one node uploads a backlog at 167 MB/s.
- The guess was that MinIO's use of the nodes' disk caused the rest. With MinIO on tmpfs at idle priority, p99 still rose from 27.5 to 42.8 ms, and at
  50,000/s from 16.8 to 22.8 ms. An earlier 29.4 to 33.3 ms at that rate had a slower baseline. The median rises too, and p99 in every second, so
  rare stalls do not explain it. The next section has the cause. Each archived or evicted file costs four or one syncs, and seven nodes share the disk.
- A file under 8 MiB is now one request instead of three, and reading back uses 4 MiB instead of 1 MiB. Their gain was not measured
  apart from a change of machine.
- Deleting a file delays the log. On ext4 mounted with `discard`, the slowest synchronous write of 64 KiB during an unlink took 4 to 8 ms for an
  empty file, 5 to 10 ms for 16 MiB, and 17 to 30 ms for 256 MiB (six runs each, on a busy disk). Runs with small limits do not show this.
  Truncating in steps was rejected: a backup that has the segment open would copy a short file without an error. Reusing the file as the next
  segment has the same flaw. A smaller `segment_bytes` shortens the delay.
- A stream page of 8,192 entries would have taken up to 24,000 requests in series. It now ends after about 16 submissions.
- Listing 16 archived receipts took up to 315 round trips, because each group read every header of the next 250 ms. Comparing only the entries' own
  blocks, finding those through the index, and reading the records between blocks through the chunk cache left 92.

## The cost in latency

The goal is a p99 within 10% of a run without archiving. **It is missed** with seven archivers on one disk. These runs put MinIO on tmpfs at idle priority. Each is a single
run of 5 to 11 s, while the host withheld 0 to 3.5 cores, so differences below about a third mean little.

The virtual disk serves one request at a time, and ext4 without a journal discards blocks as it frees them. On the idle disk:

| Operation | Time |
|---|---|
| A synchronous write of 64 KiB | 0.2 ms |
| A direct read of 256 KiB; of 1 MiB; of 1 MiB into huge pages | 0.18; 0.68; 0.32 ms |
| Deleting a file of 4 KiB; 8 MiB; 64 MiB | 1.0; 2.0; 13 ms |
| Replacing a small file atomically | 0.7 ms |

So at the peak, reading and discarding seven logs takes at least 30% of that disk's time, whatever the schedule.

| Design | Load and segments | p99 without, and with it (ms) | Kept |
|---|---|---|---|
| Archiving as it was | 50,000/s, 2.6 MB | 14.3, 27.1. Uploads without eviction: 19.7 | |
| The same | 150,000/s, 8 MB | 17.9, 59.5. Uploads without eviction: 40.2 | |
| 1. A rate that follows the backlog, instead of bursts of 250 MB/s that all nodes start together | 50,000/s, 64 MB | 70, 53. In the median second: 42, 24. With no archive: 19 | Yes |
| 2. Free a deleted segment in steps of 4 MiB | The same, without design 1 | 58, 70 | Yes, for the table above: 256 MiB at once would block the disk for 50 ms. These runs show no clear gain |
| The same, on one node | 150,000/s, 256 MB | 102 while 3.5 cores were withheld, 42 | |
| 3. One manifest per round, and no directory sync after a deletion | 50,000/s, 2.6 and 16 MB | 27, 29 and 51, 34 | No: no consistent gain, and it only matters for short segments |
| 4. Reads of 1 MiB into reused buffers | The same | 35, 41 and 46, 51, with 40% fewer reads | No |
| 5. `SCHED_IDLE` for the archiver's threads | The same | 35, 36 and 51, 33 | No: no consistent gain, and they take locks that commits need |

Design 2 was rejected earlier for the sake of backups. It now unlinks first, and shortens the file only while it has no link and a write lease shows that no other descriptor is open.

The remaining bottleneck, from a trace of the block device at 50,000/s with segments of 2.6 MB and designs 1, 2 and 4: the disk is never idle. A discard is in progress for 31% of the time,
and otherwise a read of an archiver for 12%. Most of the 575 discards a second come from the costs per file, which the default segments divide by 100. MinIO also takes 3.2 cores and the archivers 1.9, and with the
nodes' data on tmpfs p99 still rose from 13.9 to 19.3 ms. With one archiver on the disk, as on a machine per node, most of the cost disappears: `docs/performance.md` has both.

Not built: uploading from memory, which would save the reads and tie the archive to the log's writer.

## Mistakes

- A restoration made the file local with holes, which then hid the object when that returned. Reading through to the archive on a short read would make
  every scan to the end of a local file a request. The archiver instead checks the object again, and removes an incomplete local file.
- Any error other than a missing or altered object was taken for an outage, so one unreadable object stopped everything. Reading the marker tells the two apart.
- A snapshot was skipped while the flusher was busy, and "the next commit tries again". After the last commit of a burst there is none, and
  segments stayed local. The newest snapshot now replaces a waiting one.
- The scrubber reported a lost snapshot again after the archiver had dropped it, and the archiver panicked. Nothing showed that the
  thread was gone, so its end now sets `nuvale_archive_failing`.
- With one queue for uploads, a table file that awaited its rebuild would have held up every segment.
- A node with a full disk applies up to 64 MiB of commits that it cannot write, and kept only 32 MiB in memory. It would have refused
  to read the difference.
