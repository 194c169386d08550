# Expired S3 credentials and a wrong region counted as an outage

**Found by:** a model's review of the code against Amazon's list of errors.

**How it showed:** By reading. S3 answers an expired token or a wrong region with 400, and a wrong endpoint with 301. The node retried and reported an unavailable archive.

**Cause:** Only 401 and 403 counted as a denial, and only `NoSuchBucket` as a wrong configuration.

**Fix:** The response's error code decides. The library drops the body of a 301 and has no public type for it, so its message is matched, which the test pins.

**Cost:** A start that needs the archive exits with code 2 for a wrong region, as for a wrong bucket.

**Test:** `refused_credentials_and_a_wrong_region_are_no_outage`, with a mock on loopback. Nothing ran against Amazon.
