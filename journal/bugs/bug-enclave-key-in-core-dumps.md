# A core dump could contain the enclave's key

**Found by:** a model's review of `deploy/` against core(5) and Docker's manual.

**How it showed:** By reading. The kernel ignores the limit on core dumps if `core_pattern` is a pipe. The Compose file also allowed swap, and never rotated its logs.

**Cause:** Only the deployment files forbade a dump, and only through that limit.

**Fix:** The enclave clears `PR_SET_DUMPABLE` before it reads its key. Compose gives it equal limits for memory and swap, and keeps 100 MB of logs per service.

**Not fixed:** Docker has no restart policy that exempts one exit code, so Compose still restarts a service after code 2. `on-failure:N` would leave a node down after N crashes, and after a reboot.

**Cost:** A debugger, and most of the enclave's `/proc/PID`, need `CAP_SYS_PTRACE`. So do the tests that read those files.

**Tests:** `core_dumps_are_disabled_before_the_key_is_read` and `test_logs_are_rotated_and_the_enclave_does_not_swap`. No container engine and no piped `core_pattern` ran.
