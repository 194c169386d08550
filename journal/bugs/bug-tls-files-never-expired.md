# The TLS files of a key file never expired

**Found by:** an independent model test of the manual.

**How it showed:** `nuvale certificates` wrote a credential that reads the member's payloads until the year 4096.

**Cause:** Only an HSM's key had a default lifetime.

**Fix:** The default is 30 days, and the command prints the expiry. The 24 hours of an HSM's key would gain less here, because the key file never expires, and would stop existing clients within a day.

**Cost:** A stock gRPC client needs new files every month, or `--valid-for`.

**Test:** `test_tls_files_of_a_key_file_expire_after_30_days`.
