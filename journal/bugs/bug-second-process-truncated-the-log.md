# A second process truncated the live log

**Found by** an independent model tester of durability.

**How it showed.** After `lock` was deleted, a second start of a running node failed only at the enclave. By then it had cut a hole into the first process's log.

**Cause.** The lock was on a file, and the second process created another file of that name.

**Fix.** The node also locks the data directory itself. It keeps the lock on the file, which earlier versions and the clients of a network file system check.

**Cost.** One descriptor.

**Test.** `directory_stays_locked_after_its_lock_file_is_deleted` in `crates/storage/tests/storage/lost_files.rs`.
