# Two spellings of an endpoint counted one bucket twice

**Found by** an independent model tester of system faults.

**Symptom.** All nodes archived to one bucket, one node's endpoint ended with a slash, and a removal that needed two independent
copies committed.

**Cause.** The store's ID was the text of `AWS_ENDPOINT_URL`. It also ignored `AWS_ENDPOINT_URL_S3`, which the library prefers.

**Fix.** The ID has the parsed host and port of the endpoint that the library uses, and all of Amazon's endpoints are equal.

**Cost.** Nodes of 0.3.0 compute other IDs, which needed a [later fix](bug-upgrade-counted-one-bucket-twice.md). Two host names of one server still count twice.

**Test.** `spellings_of_one_endpoint_are_equal`.
