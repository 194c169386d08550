# Separate servers counted as one copy during slow uploads

**Found by** an independent model tester, with four nodes that each had an S3 server at the same URL.

**Symptom.** While a round of the archiver took over 60 s, `complete_copy_count` fell from 4 to 1, and `status` reported a shared archive.

**Cause.** The instance ID [expires 60 s after its read](bug-shared-bucket-counts-twice.md), but only the start of a round read it.

**Fix.** A separate thread repeats the read once it is 10 s old. It creates no object, and skips an archive whose identity the last round could not confirm.

**Cost.** One thread, and a GET and a HEAD request every 10 s during a long round.

**Test.** `the_instance_id_is_refreshed_during_a_blocked_upload`, with a directory and a simulated hung request.
