# A new archive started in an unmounted mount point

**Found by** the developers, and reproduced by an independent model tester of backup and audit.

**Symptom.** The node deleted 41 local files, and the next mount hid their objects.

**Cause.** A node that has archived nothing has no marker to look for, so it accepted any writable directory.

**Fix.** No archive starts below an entry of `/etc/fstab` that is not mounted, or where the nearest existing directory is empty,
is no mount, and is on the file system of `/` or of the data directory. A mount is recognized by its device: `statx` would also
report the bind mount that `ReadWritePaths` makes of an unmounted path. Requiring a marker from the operator would be exact, but
would stop every setup that follows the earlier manual.

The mount units in `/etc/systemd/system` were added later, and count like entries of `/etc/fstab`.

**Cost.** An empty directory on those two file systems needs any file in it.

**Open.** A mistyped URL is accepted. So is a writable mount point that neither file lists, if it has files, does not exist, or is on a third file
system. No check can reach these: the settings, the disk and the store are then exactly those of an operator who meant that location. A marker
from the operator only moves the question, because the command that writes it takes the same URL and sees the same unmounted path. Refusing
every absent directory would catch typing errors alone, and would stop the setups that let the node create it. The files stay readable at the URL in the
manifest, and the node reports the corrected URL or the mounted directory as foreign until they are moved there.

**Test.** `no_archive_starts_in_an_unmounted_mount_point`, `an_unmounted_entry_of_fstab_is_found_even_if_it_is_absent_or_has_files`,
`the_mount_point_of_an_inactive_mount_unit_is_found_although_it_has_files`, and the expected failure `no_file_moves_to_a_mistyped_first_url`.
