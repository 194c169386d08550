# A new archive started in an unmounted mount point

**Found by** the developers, and reproduced by an independent model tester of backup and audit.

**Symptom.** The node deleted 41 local files, and the next mount hid their objects.

**Cause.** A node that has archived nothing has no marker to look for, so it accepted any writable directory.

**Fix.** No archive starts below an entry of `/etc/fstab` that is not mounted, or where the nearest existing directory is empty,
is no mount, and is on the file system of `/` or of the data directory. A mount is recognized by its device: `statx` would also
report the bind mount that `ReadWritePaths` makes of an unmounted path. Requiring a marker from the operator would be exact, but
would stop every setup that follows the earlier manual.

**Cost.** An empty directory on those two file systems needs any file in it. A writable mount point that is not in `/etc/fstab` is
still accepted if it has files, does not exist, or is on a third file system. So is a mistyped URL.

**Test.** `no_archive_starts_in_an_unmounted_mount_point`,
`an_unmounted_entry_of_fstab_is_found_even_if_it_is_absent_or_has_files`.
