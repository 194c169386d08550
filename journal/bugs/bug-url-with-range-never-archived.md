# A node whose S3 URL contained "range" archived nothing

**Found by** an independent model tester of archives, who tried to break earlier fixes.

**Symptom.** With `s3://ledger/orange`, every upload failed with the 404 of a HEAD request.

**Cause.** A read took any error whose text had that word for a range beyond the object, and asked for the length. The text includes the URL.
The 404 of a HEAD has no error code, so it counts as an outage, and each upload first looks for absent tags.

**Fix.** Only an error without a more specific class leads to that request.

**Cost.** None.

**Test.** `an_object_is_missing_although_its_url_contains_the_word_range`.
