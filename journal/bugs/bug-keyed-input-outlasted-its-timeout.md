# A keyed file never completed on a slow link

**Found by:** an independent test of clients, on a link of 10 Mbit/s and on one with a round trip of 150 ms.

**How it showed:** Five attempts at 30,000 payments of 1 KB all exited 3, and stayed at 9,873 committed. The same file with `--first-sequence` took one attempt.

**Cause:** The keyed writer admitted 32 MiB at once, and each entry's timeout began then. A repeat had to fetch the originals within that time too.

**Fix:** The command and `append_many` admit entries through a window. It scales so that the queue adds about an eighth of the timeout to the lowest latency.

| Option | Outcome |
|---|---|
| One window for the whole writer | Not built. A hundred repeats that wait for an unreachable archive would block a gateway's other requests |
| Double the window in each interval without an outcome | Not built. At 0.5 Mbit/s one window takes longer than an interval, so it would grow until entries time out |
| A window per input, of what has had outcomes in an eighth of the timeout, as for numbered entries | Built in 315d0a84. An independent test found it 20 times slower than before if a commit takes that eighth, because it then never grows. The entry that waited for it also lost half of its timeout |
| Scale what was queued at an entry's admission, up to fourfold | Built. Repeats timed out on the test's link, probably because their outcomes are out of order. It now scales what has completed since |
| **A window per input that follows the latency, and does not apply after half of the timeout without an outcome** | Chosen. An entry's timeout starts when it is admitted |

**Cost:** An input starts with 128 KiB and at most doubles per round trip. On a busy machine 10 MB took 1.4 s instead of 1.2 s, and 27 s instead of 7 s while each commit took 0.8 s, in one run each.
Entries that wait for an archive delay the later ones of their input by up to half of the timeout, and in an outage `append_many` can take 1.5 timeouts.

**Test:** `a_keyed_input_that_outlasts_the_timeout_commits_and_can_be_repeated`, in both formats. It fails without the window.
