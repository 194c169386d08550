# A new archive started in an unmounted mount point

**Found by** the developers, and reproduced by an independent model tester of backup and audit.

**Symptom.** The node deleted 41 local files, and the next mount hid their objects.

**Cause.** A node that has archived nothing has no marker to look for, so it accepted any writable directory.

**Fix.** No archive starts below an entry of `/etc/fstab` that is not mounted, or where the nearest existing directory is empty,
is no mount, and is on the file system of `/` or of the data directory. A mount is recognized by its device: `statx` would also
report the bind mount that `ReadWritePaths` makes of an unmounted path. Requiring a marker from the operator would be exact, but
would stop every setup that follows the earlier manual.

The mount units in `/etc/systemd/system` were added later, and count like entries of `/etc/fstab`.

**An absent directory** was still created anywhere. That is the case which destroys data without any further action of an operator: on a `tmpfs` or in a container's
root, the files are gone after the next restart. The node now creates a directory only on the data directory's file system, where they are as durable as before.

**Cost.** An empty directory on those two file systems needs any file in it. A first archive on another file system than the data directory's must exist, as the manual has required since 0.3.0.

**Rejected.** Refusing an absent directory on the data directory's file system too. The manual of 0.2.0 did not ask for the directory, and the setups on one machine, including most tests, let the node create it.

**What no check can reach.** The node sees only its settings, its file systems and the store. In each remaining case, those equal the inputs of a setup that must work:

| Mistake | Intended setup with the same inputs |
|---|---|
| Another writable bucket or prefix, or another existing directory | An operator who means that one |
| An unlisted mount point with files | A directory that is no mount point, with the file that the manual asks for |
| An unlisted empty mount point on a third file system | A new directory on the archive's own file system |
| An absent path on the data directory's file system | The setups above, which let the node create it |

The first three rows are impossible to decide, and the last is the choice above. A marker from the operator only moves the question, because the command that writes it takes the same URL and sees the same
unmounted path. In all four, each file was read back before its deletion, and stays readable at the URL in the manifest. The node reports the corrected URL or the mounted directory as foreign, and
deletes nothing more, until the files are moved there.

**Test.** `no_archive_starts_in_an_unmounted_mount_point`, `no_archive_directory_is_created_on_another_file_system`, `an_unmounted_entry_of_fstab_is_found_even_if_it_is_absent_or_has_files`,
`the_mount_point_of_an_inactive_mount_unit_is_found_although_it_has_files`, and the expected failures `no_file_moves_to_a_mistyped_first_url` and `no_file_moves_to_an_unlisted_mount_point_that_has_a_file`.
