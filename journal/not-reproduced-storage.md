# Suspected storage bugs that were not reproduced

## A running node recreates its renamed archive directory

`a_directory_that_is_unmounted_during_an_upload_costs_no_segment` renames the directory during an upload. The archiver checks the marker once per round, and an upload later in that round creates the missing parent directories. It cannot create the marker, which needs the archived
segments, and no file is recorded or evicted without the marker. Once the directory is back, the node uploads that file again. The stray object stays at the old path.

## A small deferred rebuild saves no snapshot

Examined by reading only. A replay of less than one snapshot interval writes none, so the restart repeats it. If the archive fails again in between, that start defers the part again. Nothing is lost, and nothing waits.

## The segment names of inserted parts do not sort like their blocks

Examined by reading only. The code orders parts by their parsed names, and the script that brings an archive back compares names within one part. A backup copies in the order of the names, which holds within each part.
An inserted part is history, which only grows toward a fixed snapshot, so copying it before the current part omits only what the node had not yet fetched.

## A backup misses a manifest that is replaced meanwhile

A node with about 1,400 local segments archived under load, while the manual's `find` ran about 5,000 times on each file system. No listing lacked a manifest on tmpfs, ext4 or XFS. On Btrfs, 301 of 5,144 lacked one of the two in `log/`.
That loses nothing: with `log/archive.manifest` removed from a backup, its audit exited 1 with `damaged` in all four runs, for which the manual says to repeat the copy. A backup that needs no object is complete without a manifest.

An atomic snapshot of the file system was examined by reading only. Each copy of the manifest is replaced by a rename, and a file is evicted only after all three list it, so any of them describes the snapshot.

## A node is restored or wiped while it runs

Both procedures stop the node first. Without that step, on four nodes under load, the node was healthy and passed its audits after a restart in all 25 wipes.
After a restore, the running process kept writing into the new directory, which [is fixed](bugs/bug-node-wrote-into-a-restored-backup.md).
