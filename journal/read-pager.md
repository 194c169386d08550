# One pager for every read

**Problem.** The client crate had 43 top-level modules, many named after one bug. `Reader` and `ReceiptReader` each had a cursor, a list of
ranges and a loop that shortens pages. Six callers repeated the bookkeeping of a confirmation. `client`, `cluster`, `connection` and
three read modules imported each other. Each further kind of read would have copied all of that.

## Options

| Option | Result |
|---|---|
| `Query` as an enum | Rejected without a run. A page of leaves and a page of entries have different types, so every reader would match on a variant that cannot occur |
| `Query` as a trait with an associated page | Chosen. A new kind of read is one file, and does not compile without `check_completeness` |
| Ask the quorum for the ledger's end after the first page, to save a round trip | Rejected without a run. On a busy ledger the quorum is always ahead, and the page of 2 MiB would be fetched twice |
| Let `MemberReader` use the pager's shortening too | Rejected without a run. Each group of 16 streams would wait for a timeout of its own. It keeps one limit for all its streams, and calls `try_next_page` |

Finding a read's ranges stays outside the trait. A follower of a time range searches repeatedly, and the streams of a member share one search.

## Measurement

Seven nodes on one virtual machine of 32 cores, at a load average near 100 from other builds. 200,000 entries of 300 B, half of them the member's.
Debug builds with `opt-level = 1`, seven alternating runs each, with equal entries in every output. Each cell is the median and the range in ms.

| Command | Wall time before | After | Client CPU before | After |
|---|---|---|---|---|
| `read`, auditor | 1,057 (738 to 1,246) | 833 (683 to 1,025) | 719 (655 to 814) | 739 (659 to 770) |
| `read`, member | 853 (766 to 1,123) | 834 (733 to 1,058) | 660 (599 to 681) | 659 (611 to 719) |
| `read --node 1`, member | 765 (629 to 808) | 741 (587 to 858) | 680 (653 to 793) | 702 (638 to 808) |
| `list`, 20,000 receipts | 356 (266 to 475) | 364 (235 to 411) | 340 (305 to 358) | 321 (313 to 360) |
| `export`, member | 554 (469 to 568) | 568 (441 to 579) | 431 (411 to 437) | 414 (404 to 449) |
| `receipt` | 22 (15 to 30) | 20 (12 to 40) | 11 (9 to 14) | 11 (9 to 12) |

Every difference is within the noise, as expected: the requests are the same. Both builds already confirm [pinned reads](pinned-reads.md).
The tests against lying mock nodes passed unchanged.
