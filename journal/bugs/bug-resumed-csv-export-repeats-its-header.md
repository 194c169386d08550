# A resumed CSV export had a second header

**Found by:** an independent test of the manual.

**How it showed:** After `export --format csv --from 50 >> day.csv`, DuckDB read every column as text. `max(position)`, the next point to resume at, was `'99'` instead of 119.

**Cause:** Every run printed the header.

**Fix:** No header is written to a non-empty regular file. That also covers a second day that is appended with `--since`.

**Rejected:** No header with `--from`. A new file or a pipe would lose it, and a loader that expects one would silently drop the first row.

**Cost:** A pipe, such as `| tee -a`, still gets a header, because its destination is unknown. A file that starts with a script's own text gets none.

**Test:** `test_a_csv_export_that_is_resumed_into_its_file_has_one_header`.
