# `NuvaleArchiveErrors` did not fire while every upload hung

**Found by** an independent model tester of the operators' tools, with a real Prometheus and a proxy that answered no PUT.

**Symptom.** The alert was pending, reset after about 10 minutes, and never fired.

**Cause.** An upload's timeout doubles up to 640 s, so the errors were further apart than the rule's window of 5 minutes.

**Fix.** The alert also holds while `nuvale_archive_failing` is 1 and a request has timed out within an hour.

**Rejected.** That gauge alone has no `fault` label, so every other failure would alert twice. A longer window alone would alert on a single error.

**Cost.** An outage with another fault also alerts as `slow` if a request has timed out within the hour.

**Test.** "uploads that hang alert although their timeouts are minutes apart, until one succeeds" in `deploy/prometheus/alerts.test.yml`.
