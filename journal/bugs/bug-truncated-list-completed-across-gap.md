# A later receipt and list completed a truncated list across a gap

**Found by:** an independent model tester of the clients.

**How it showed:** A file had receipts 0 to 4 of a list of ten, the single receipt 10, and a list of 11 to 20. `verify` reported 16 valid lines and no incomplete list.

**Cause:** A time range can leave gaps, so the verifier moved an open list over one to any later receipt without a marker. The next list then continued and ended it.

**Fix:** A list stays open before its gap, until the following lines ascend to an end marker without a new start.

**Cost:** A list of a time range that is truncated after a gap has the same bytes as that file, so it must be requested again from before the gap. The error names that sequence number.

**Test:** `test_later_responses_do_not_complete_a_list_across_a_gap`.
