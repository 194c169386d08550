# An entry from before an outage got a receipt dated after it

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `list` and a repeated `append` dated an acknowledged entry 16 s late, if an outage had interrupted the next one.
- **Cause.** Entries whose blocks are within 250 ms share the certificate of the last one, whenever that formed.
- **Fix.** If that certificate is over 500 ms later than the first block, the group ends with the first entry's own certificate.
- **Cost.** One more search per such group.
- **Test.** `test_an_entry_from_before_an_outage_keeps_its_time`.
