# Three tests assumed an order of events that a loaded machine changes

**Found by:** repeated runs at a load average of 200 to 500. The nodes and commands were right in each case.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| The pinned `check_reports_p2_for_an_enclave_only_ledger` | `check` exited 0 in 2 of 38 runs | There was no fork: in the run that printed it, all seven nodes had the same size. One half can fetch the other's first block. The other pinned tests of a fork forbid that | It sets `withhold-block-fetches` too |
| Its unpinned variant | It took a report of P2 for a false alarm, in 1 of 14 runs | It compared one node of each half. The lower one had no entry of its half's branch, which other nodes had committed | Before it rejects a report, it compares all nodes. A difference between the first two still requires one |
| `test_followers_get_the_entries_of_new_streams_and_end_when_the_range_is_complete` | No entry was beyond the range, in one of two runs | It stopped appending 1 s after the range, by the clock, and one iteration spanned that second | It stops once it has sent an entry after that time. Its first entry precedes the choice of the range |

No other Python test ends a loop by the clock.
