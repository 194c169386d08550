# Suspected storage bugs that were not reproduced

## A running node recreates its renamed archive directory

`a_directory_that_is_unmounted_during_an_upload_costs_no_segment` renames the directory during an upload. The archiver checks the marker once per round, and an upload later in that round creates the missing parent directories. It cannot create the marker, which needs the archived
segments, and no file is recorded or evicted without the marker. Once the directory is back, the node uploads that file again. The stray object stays at the old path.

## A small deferred rebuild saves no snapshot

Examined by reading only. A replay of less than one snapshot interval writes none, so the restart repeats it. If the archive fails again in between, that start defers the part again. Nothing is lost, and nothing waits.

## The segment names of inserted parts do not sort like their blocks

Examined by reading only. The code orders parts by their parsed names, and the script that brings an archive back compares names within one part. A backup copies in the order of the names, which holds within each part.
An inserted part is history, which only grows toward a fixed snapshot, so copying it before the current part omits only what the node had not yet fetched.
