# Suspected storage bugs that were not reproduced

## A running node recreates its renamed archive directory

Examined by reading only. The archiver checks the marker once per round, and an upload later in that round creates the missing parent directories. It cannot create the marker, which needs the archived
segments, and no file is evicted without the marker. Once the directory is back, the check before an eviction finds those objects missing, and uploads them again from the local files.
