# The disk reserve

**Problem.** A node could stay `disk_full` in three ways although it could free or reuse enough space: the index took the reserve, the last 192 blocks
exceeded the disk, or preallocated space counted as used. The first two need an archive and a small disk.

| Option | Result |
|---|---|
| A budget for index pages | Rejected from reading. The archiver needs a snapshot, and a snapshot needs its index pages, so pages that wait would block it too |
| Evict the last 192 blocks | Rejected. A start replays them, so it would need the archive |
| A reserve of 512 MiB, and a disk of 4 GiB | Chosen. Commits run at most 64 MiB beyond the log, which counts their hashes, so their index has at most 66 MiB. The last blocks (1.5 GiB), two segments (0.5 GiB) and the free space at which the log resumes (1 GiB) fit |
| Require 4 GiB of every node | Rejected. Without an archive nothing frees space, so neither defect applies, and a trial on a small volume would fail for no gain |

A disk below 4 GiB has a reserve of an eighth, so tests keep the same proportions on small file systems.

**A wrong guess.** The larger share was expected to pass the old test on 20 MiB. It did not: that reserve is 2.5 MiB, and the index of the backlog does not shrink with the disk.
The test now has 128 MiB. It fails on 0.7.0, whose reserve there is 2.6 MiB, and passes with 16 MiB. The scaled test of the last 192 blocks passes on both, so that case is closed by the refusal alone.

**A second wrong guess.** On a loaded machine that test failed 4 of 4 runs, because the calculation omitted the unwritten index pages of blocks that are already logged, of up to 128 MiB.
The log's budget [now counts them](bugs/bug-index-exhausts-the-reserve.md). The limit applies to the file system: ext4 on a disk of 4 GiB has 3.86 GiB, and is refused.

**Two more causes** kept that test failing at times. Index pages that were only in memory did not count as used. And the log kept its budget for 100 ms, in which a catch-up
writes tens of megabytes, while the index grew unmeasured. It now measures again after each MiB. The test failed 3 of 12 runs before that, and 1 of 48 after it, whose log was not kept.

So the budget for index pages was needed after all, as a small floor: with an archive they leave a sixteenth of the reserve. That rejection was too broad, because the archiver can free the
segments before the last snapshot with only its manifest. On 64 MiB, 4 of 4 runs ended with no free byte without the floor. With it all four freed 12 to 15 MB, which is still below the 16 MiB at which the log resumes.
