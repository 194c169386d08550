# `until=9999-12-31junk` was accepted

- **Found by** an independent model tester of the clients.
- **Symptom.** Any text with that prefix was the open end.
- **Cause.** The day lies beyond the time library's range, so it was matched by its prefix.
- **Fix.** The rest is parsed as on an earlier day.
- **Cost.** None.
- **Test.** `a_time_is_a_date_in_utc_or_has_an_offset`.
